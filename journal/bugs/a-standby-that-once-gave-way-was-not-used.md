# A standby that once gave way was not used

**Found by** an independent model tester of networks.

**How it showed.** A stub gave way over a thin link, which then mended. The other stub's route began to drop large packets, and nothing was acknowledged for a minute.

**Cause.** A stub that gave way reports 5 s or more for ten minutes, and the other's small probes passed that bar.

**Fix.** A wait of over 10 s for a quorum's votes on a block counts like a probe's time. Slow validators can cause such a wait too, but each stub then reports the wait that it gave up on, so the bar doubles.

**Test.** `Handover.AStubWhoseBlocksAreAllLostGivesWayEvenToOneThatWasThin`.
