# A restarting archive read as `pruned`

**Found by.** An independent model tester of the clients.

**How it showed.** While the only node with old history restarted, `statement`, `submit` and `blocks()` said at
once that no node kept it. `submit` advised a new name, which pays again.

**Cause.** One node's `pruned` was final for the commands, and a majority's for the Python client.

**Fix.** Both keep each node's last answer. `pruned` and `denied` are final only when every node has refused.
Otherwise they wait, and then report the node that did not answer.

**Test.** `test_the_one_node_that_can_answer_is_waited_for` in `tests/e2e/test_client_refusals.py`.

**Cost.** With a node down, a true `pruned` or `denied` takes the whole timeout and becomes `unavailable`.

The model test had accepted `pruned` while the only node with the history was down. It now refuses that. When a client
gives up with that answer from the other nodes, it ends the outage, and then needs a true answer.
