# One bad bit outside the archive hid all of it

**Found by** an independent model tester of the core.

**How it showed.** A bit flipped in the main accumulator's frame of the version at which the node had synced, which its
peers had pruned. The archive could not be opened without that frame, though it holds the same version.

**Cause.** No repair read from the archive.

**Fix.** The archive is a repair's first source for the version that it ends with, for records and for state.

**Test.** `TheArchiveMendsTheVersionThatItEndsWith` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** None.
