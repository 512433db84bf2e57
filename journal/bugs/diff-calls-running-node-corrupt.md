# `diff` called a busy node corrupt

**Found by** an independent model tester of the operator's tools.

**How it showed.** Beside a node under load, `diff --data` exited `corrupt` within five calls.

**Cause.** It read the marker, and the node then wrote a later checkpoint. `verify` looks again in that case, and `diff`
did not.

**Fix.** Both follow one rule: look again while the directory is locked, and then say `locked`.

**Test.** `test_diff_does_not_call_a_running_node_damaged` in `tests/e2e/test_mending.py`.

**Cost.** None.
