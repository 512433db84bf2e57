# A whole archive was never attached

**Found by** an independent model tester of the fixes to history and backups.

**How it showed.** A node was killed just before it attached its archive, and the keeper then pruned. The only copy lay
whole on its disk, and reads said `pruned`.

**Cause.** Filling in ended at once if no peer held older history, before it looked at what it had.

**Fix.** An archive that has reached the floor is checked and attached with no source.

**Test.** `AttachesAFinishedArchiveThatNoPeerHoldsAnyMore` in `tests/sync/backfill_test.cc`.

**Cost.** None.
