# A node whose history was given up halted with another reason

**Found by** `test_a_returning_follower_is_neither_read_nor_backed_up`, which failed once on a loaded machine.

**How it showed.** The node halted as `contradicted`, as it should. But its message named a rival certificate, and not the history that was given up, which leads an operator to the wrong runbook.

**Cause.** From reading: the comparison with an older header can end before the first pass that applies the fence.

**Fix.** Every contradiction asks the fence first.

**Test.** That one, which shows the race only by chance.
