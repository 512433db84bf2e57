# A member that could not hand over gave no reason

**Found by.** Upgrading a network in which one stub had not staged, and one validator's `node.toml` was half edited.

**How it showed.** The stub stood by, and said that it saw no stub that a quorum could vote for. When the other stub died, nothing committed. The validator said that it heard too few others.

**Cause.** Only a node that has not staged halts. A stub has no halt, and the error from reading the files again was dropped.

**Fix.** The log and `status` give the cause.

**Test.** `test_a_member_that_cannot_hand_over_says_why` in `tests/e2e/test_staged_upgrades.py`.

**Cost.** None.
