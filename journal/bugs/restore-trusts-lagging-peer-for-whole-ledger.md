# A restore trusted a lagging peer for the whole ledger

**Found by** an independent model tester of the operator's tools.

**How it showed.** Both markers were lost at version 300. The restore deleted the stores on the word of a follower at
version 5.

**Cause.** The whole ledger was taken to be whatever the peers that answered held.

**Fix.** For stores that cannot be read, enough other validators must answer to include one of every quorum. So the
only validator of a network now always needs `--last-copy` for that.

**Test.** `test_a_lagging_follower_does_not_vouch_for_stores_that_cannot_be_read` in `tests/e2e/test_last_copies.py`.
