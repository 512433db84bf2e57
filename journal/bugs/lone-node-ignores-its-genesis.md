# A lone node did not mend from its genesis

**Found by** an independent model tester of disks and repair.

**How it showed.** A ledger's only node halted over one bad bit in its opening state, which the genesis file holds.

**Cause.** The genesis was asked only after peers had said that they had pruned version 0. With no peers it was never
asked.

**Fix.** It is asked when there are none.

**Test.** `test_the_only_node_mends_its_opening_state_from_the_genesis` in `tests/e2e/test_mending.py`.

**Cost.** None.
