# The model's bank lost count of numbers that it gave up

**How it showed.** On a loaded machine, the settlement model test sometimes ended with `SequenceError`, with 0.4.1's program too.

**Cause.** The test was wrong. While every node was down, the client refused a batch, and settling that used up its numbers with empty writes, as its manual says. The bank did not count those, and later chose numbers that were used.

**Fix.** The bank counts them, and the audit requires that an empty write used each. In 20 loaded runs, two took that path, and all passed.

**Test.** `test_settlement_rules_agree_with_their_model_through_kills` in `tests/e2e/test_model.py`.
