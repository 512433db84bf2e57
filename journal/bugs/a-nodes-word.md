# Answers that are only a node's word

**Found by.** A model's audit of the project's own records.

**How it showed.** One false node could pass a payment on and call it `invalid`. Both clients then said that it had not
run, and the payer would send it anew.

**Cause.** The first `invalid` or `not_found` ended a request.

**Fix.** Either needs a second node's word, if another answers. `denied` and `pruned` need every node's, and
after `overloaded` or `not_ready` the others were always asked. An honest node runs the request, or finds its receipt.

**Test.** `test_one_nodes_word_does_not_end_a_request` in `tests/e2e/test_client_refusals.py`.

**Cost.** A request that is really invalid is sent twice.

## What remains

| Answer | Why the client cannot prove it |
|---|---|
| A refusal from the only node that it can reach, or from two false ones | The node has the request, and can pass it on at any later time. Only using up its numbers rules that out, and that needs a node which takes submissions. Calling every refusal a doubt would block each client that is really denied. `test_a_payment_that_the_only_node_refuses_has_not_run` is expected to fail |
| Which of two identical requests ran | The ledger does not record requests' ids. Recording them would change every root |
| That a version is the newest | A certificate has no time. The validators would have to sign a challenge for each read, which is a new protocol |
| That a statement has no gap that cancels out | The state commits to a key's value, and not to the version that last changed it. The stream does prove this |
