# One stranded or dead member stopped all backups

**Found by** an independent model tester of the core.

**How it showed.** The nodes pruned, and the backups had fallen behind their window. Beside a stranded member that kept
everything, each `backup create` failed and saved nothing. So it did beside a dead member, after an interrupted run.

**Cause.** The plan counted the floor of a source that could prove nothing against the version being saved. And a request
that some sources called pruned failed with the last error, the absent member's, which led to no new plan.

**Fix.** A floor counts only if its source has reached that version, and has not been given up. Any other source is waited for as
one that is away. A request that fails after some source has called it pruned leads to a new plan, which keeps what was copied.

Calling such a request `pruned` outright would have been shorter, but the absent member may hold the version.

**Tests.** `BackupHistory.ASourceThatIsFarBehindDoesNotHideAGap`, `NorDoesALongerHistoryThatWasGivenUp` and
`AnInterruptedOneDoesNotWaitForEverForASourceThatIsAway`.

**Cost.** Such a run waits out its timeout. If the only holder stays away for that long, a snapshot that was half copied from it is dropped.
