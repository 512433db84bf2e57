# `halt show` called a halted node sound

**Found by** an independent model tester of the operator's tools.

**How it showed.** A running node had halted with no record on disk. It refused the caller, and the command printed
`"halted":false`.

**Cause.** Any failure of the call was taken for a node that is stopped.

**Fix.** A refusal is passed on. A node that does not answer and has no record counts as stopped only if its directory
can be locked.

**Test.** `test_a_node_that_refuses_or_does_not_answer_is_not_called_sound` in `tests/e2e/test_last_copies.py`.
