# After a loss every version was sealed twice

**Found by** a model's review of mending without logs, before any release.

**How it showed.** Once the newest file of one series had been lost, each round of sealing advanced either that series or all the others, and never both.

**Cause.** The series was sealed again up to the commit point. The other files of that range overlapped listed ones and were thrown away, so they were now the ones behind.

**Fix.** A gap ends where the next series' own gap begins.

**Test.** `LostHistory.ASeriesThatIsSealedAgainFallsIntoStepWithTheOthers`.
