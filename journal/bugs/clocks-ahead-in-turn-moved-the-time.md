# Clocks that were ahead in turn moved the ledger's time

**Found by** an independent model tester of [the fix for a paused stub](a-paused-stub-posted-an-expired-hold.md). No release had it.

**How it showed.** One clock was a day ahead for a second, and was mended. A second later another went ahead. The ledger's time moved a day, and a hold expired.

**Cause.** The stub kept each validator's latest time for up to 4 s, since a report that gives less may only have waited.

**Fix.** A report that has waited is still no lower than the one before it. A lower one shows that the clock was set back, and lowers the earlier readings with it.
Forgetting them would let one overtaken report set the time back by a whole pause.

By reading, a validator that stopped while its clock was ahead counted for as long as no other took its place in the quorum. Within half a second it now counts for no more than the median.
The stub also noted a grant's clock before it had checked that the grant answered its present claim, and came from the present process. It now does so afterwards, which has no test of its own.

That left clocks that were ahead within half a second of each other. Now, when one clock jumps ahead by over 250 ms, every other counts for no more than the median until it has reported again.
Waiting for a jump to last was rejected: reports that a paused stub reads late also look like jumps, and delaying those would post expired holds again.

**What no stub can know.** A clock may be mended while its report is on the way. The stub then gets the very messages that it would get if that clock were still ahead, and must follow a majority of clocks that are ahead, since they may be the right ones.
Asking again only moves the question to the next report. So a clock counts as ahead until its last such report has arrived.

**Tests.** `QuorumClock.OneClockAheadAtATimeMovesNothing` and the four after it.
