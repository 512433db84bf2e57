# A node on a longer, dead history answered fresh reads

**Found by** an independent model tester of pins.

**How it showed.** Whole machines were put back while a follower was paused, and then acknowledged a payment. While the ledger was idle the follower went on serving, and its fresh, proved read lacked that payment.

**Cause.** A fresh read asked only that the node have as high a version as a quorum.

**Fix.** Within the limits on faults, no quorum reports less than a quorum's pins held before the question. A node that hears such answers refuses the read. The next certificate that it hears halts it, as before.

For a history of the very same length, the question names the reader's header. A validator with another at that version says so, and its answer does not count. That adds a header to each question.

**A follower that was resynced before it had halted** kept the dead history's term, and so passed over a stub with a lower one, and passed on no submissions. A follower promises nothing, so every resync of one now forgets
its term, its commit point and its newest certificate, as a restart would. It hears them again from a quorum. A sound follower may meet the same stub again, so it begins a new stream of offers: the old stream's numbers would have fetched old placements.
It forgets the seats too, which validators that were put back take again. Seeds had hidden that, until another model developer's change moved them.

**Tests.** `DeadEnds.AProcessForgetsTheTermsAndAcknowledgementsOfAHistoryThatItGivesUp` and the three after it.
