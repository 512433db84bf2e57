# A whole copy cannot be verified while the original's cold volume hangs

**Found by** an independent model tester of recent fixes.

**How it showed.** `verify` waits for that volume.

**Cause.** It reads the original folder's stamp to learn who owns that. This came with the fix of ownership.

**Fix.** A directory that has every cold file, at a path that the folder's name does not stand for, asks the volume nothing.

**Cost.** The owner itself passes for a copy if it holds such a folder and is reached through another mount. A warning says which folder was not checked.

**Test.** `test_whole_copy.py`.
