# Remembered damage never cleared

**Found by** an independent model tester of the fixes to history and backups.

**How it showed.** The only keeper's damaged file was put back from a copy, and `verify` passed. The node still called
itself damaged. It came with the fix that remembers damage across restarts.

**Cause.** A frame whose checksums hold was always fetched again, and no peer had it.

**Fix.** If the version's header vouches for the frame, it is written again from itself.

**Test.** `RememberedDamageGoesOnceItsFileIsPutBack` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** None.
