# A resync after going back stalled the network

**Found by.** An independent model tester of the operator's tools.

**How it showed.** One `restore --go-back` was killed, and the node was resynced. Its vote log kept the
abandoned certificate, and each validator that restarted waited for that version.

**Cause.** Nothing could tell an abandoned certificate from a later one.

**Fix.** The others count no answer whose commit point their [fence](../decisions/fences.md) voids. The node itself drops
that commit point once it learns of the fence, and heals as a blank disk.

**Test.** `test_a_vote_log_that_outlived_going_back_stalls_nobody` in `tests/e2e/test_given_up_history.py`.
