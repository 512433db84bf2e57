# A whole copy cannot be verified while the original's cold volume hangs

**Found by** an independent model tester of recent fixes.

**How it showed.** `verify` waits for that volume.

**Cause.** It reads the original folder's stamp to learn who owns that. This came with the fix of ownership.

**Fix.** None has been tried. It is a known issue.

**Test.** `test_whole_copy.py`, which is expected to fail.
