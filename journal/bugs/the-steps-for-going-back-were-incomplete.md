# The steps for going back did not work as written

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a default backup, whose first snapshot is above version 0, every `restore --go-back` was `denied`. The message
offers `--last-copy`, which on every node deletes the network's only copy of the versions below that snapshot.

**Cause.** The manual left out that no peer can vouch for those versions while all are stopped. The refusal itself is right.

**Fix.** The steps first save every version into a new backup directory, and say what `--last-copy` removes from the nodes. The
tester's other notes on the manual were checked against the code, and the sentences corrected.

**Test.** `test_going_back_as_the_manual_says_leaves_a_copy_of_every_version` follows the steps. The program is unchanged.

**Cost.** None.
