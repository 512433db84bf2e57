# `init` promised a new validator that it could join

**How it showed.** Without `--new-ledger`, `init` made fresh keys, told the operator to append them to the network's genesis, and said
that the validator "will join a ledger that exists". The validators' keys are part of version 0, so that genesis names another ledger.

**Cause.** The message was written for a replaced host, which brings its keys, and was printed for new keys too.

**Fix.** Making a validator's keys says that a started ledger cannot add one. `init` says that only a validator's own keys take its place.

**Test.** `test_init_does_not_promise_a_new_validator_that_it_can_join`, in `tests/e2e/test_operator.py`.
