# One node could have a used number called unused

**Found by** an independent model tester of the clients.

**How it showed.** `receipt` exited as `not_found` for a payment that had run, if one node answered so, or gave an old version as fresh.

**Cause.** One node's `not_found` or `invalid` outweighed every other error, in all three clients. It also ended a Go stream on an idle ledger, where the honest nodes only time out.

**Fix.** Such an error ends a read only if two nodes give it, or all the others have pruned the version or deny the caller. An unused number needs two fresh reads. Once a number is proved used, `not_found` counts as `pruned`.

**Cost.** While only one node answers, those reads wait and end as `unavailable`, unless `--node` names it.

**Test.** `test_false_validator.py`, `test_python_false_feeds.py`, and the scenario "one node's refusal does not end a read".
