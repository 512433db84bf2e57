# A resync that waited lifted a later halt

**Found by** an independent model tester of repairs and backups.

**How it showed.** A resync waited for a peer's read-back, and the node meanwhile halted as `root_mismatch`. When the
read-back ended, the halt and its evidence were deleted unseen.

**Cause.** The request lifted whatever halt stood when its check ended. Before read-backs, that check took a moment.

**Fix.** A halt ends a resync that is still being checked, as `halted`.

**Test.** `test_a_resync_that_waits_does_not_lift_a_later_halt`.

**Cost.** None.
