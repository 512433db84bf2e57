# A faulty disk that spoils both markers is taken for a new one

**Found by** an independent model tester of recent fixes.

**How it showed.** The node halts as `damaged`, and `halt show` no longer has its first fault.

**Cause.** No valid marker is taken for an empty directory. This came with the fix by which a new disk ends the halt.

**Fix.** None has been tried. It is a known issue.

**Test.** `test_spoiled_markers.py`, which is expected to fail.
