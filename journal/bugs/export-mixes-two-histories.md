# An export mixed two histories

**Found by.** An independent model tester of the operator's tools.

**How it showed.** An export failed over midway to a follower that had missed a restore that went back. It exited 0
with balances that were neither history's.

**Cause.** Each page was proved under its own certificate, and compared with the first only by its version's number.

**Fix.** Every page must have the first page's state root. An export that resumes has no first page, so
`--state-root` gives it the root that the earlier run printed.

**Test.** `test_an_export_keeps_to_one_history` in `tests/e2e/test_command_output.py`.
