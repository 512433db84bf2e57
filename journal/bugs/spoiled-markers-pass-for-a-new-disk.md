# A faulty disk that spoils both markers is taken for a new one

**Found by** an independent model tester of recent fixes.

**How it showed.** The node halts as `damaged`, and `halt show` no longer has its first fault.

**Cause.** No valid marker is taken for an empty directory. This came with the fix by which a new disk ends the halt.

**Fix.** A disk is new only if no store in the data directory has a file either.

**Test.** `test_spoiled_markers.py`.
