# A hold that nobody could judge was paid

**Found by** an independent model tester. It was a known issue of 0.4.1, as was a node that never pruned while it failed to judge such holds.

**How it showed.** A ledger of 0.4.0 had an orphan hold, had pruned its first versions, and had lost its opening file. Voiding the hold minted, and an export listed it with no mark.

**Cause.** The stub let a hold pass once every validator had said that it could not tell.

**Fix.** [What is not known to be funded is refused](../decisions/orphan-holds.md), and marked in exports. Nodes no longer read old versions for this, so nothing holds back pruning.

**Test.** In `tests/e2e/test_opening_holds.py`: `test_no_hold_ends_while_nothing_tells_of_the_orphans`, `test_no_ledger_opens_with_its_export` and `test_a_node_with_no_file_prunes_though_its_oldest_version_is_lost`.
