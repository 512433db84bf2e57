# A given-up node displaced the live ledger's interrupted backup

**Found by** an independent model tester of the operator's tools.

**How it showed.** `backup create --data` of a node that had been left out of a going back met the live ledger's interrupted backup. It called
that one given up, set it aside, added its own history and exited 0. The directory then refused the live ledger. No release did this.

**Cause.** It asked only that the two eras differ, and not which is the later.

**Fix.** Only a source of a later era sets a backup aside. One of an earlier era must show a header that links it to that backup, or else
exits as `mismatch` with the directory unchanged.

**Test.** `test_a_given_up_node_leaves_the_live_ledgers_interrupted_backup`, with and without pruning.

**Cost.** None.
