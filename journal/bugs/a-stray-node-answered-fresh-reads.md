# A node on a longer, dead history answered fresh reads

**Found by** an independent model tester of pins.

**How it showed.** Whole machines were put back while a follower was paused, and then acknowledged a payment. While the ledger was idle the follower went on serving, and its fresh, proved read lacked that payment.

**Cause.** A fresh read asked only that the node have as high a version as a quorum.

**Fix.** Within the limits on faults, no quorum reports less than a quorum's pins held before the question. A node that hears such answers refuses the read. The next certificate that it hears halts it, as before.

Two histories of the very same length still look alike until that certificate. That takes [a fork beyond the limits](../decisions/losses-that-no-rule-prevents.md).

**Test.** `DeadEnds.AProcessForgetsTheTermsAndAcknowledgementsOfAHistoryThatItGivesUp`.
