# A resumed feed reported a rollback that never was

**Found by.** An independent model tester of the clients.

**How it showed.** A feed resumed from a version that one node had committed 2 s before the others, and raised
`NotYetCommittedError`.

**Cause.** The first node's answer was final.

**Fix.** For a stream, for `extend`, and for a read of a version that a stream gave, that answer needs every
node, or a majority after the whole timeout. The commands need over two thirds of the nodes.

**Test.** `test_the_one_node_that_can_answer_is_waited_for` in `tests/e2e/test_client_refusals.py`.

**Cost.** With a node down, a true rollback is reported only after the timeout.
