# `submit` refused a signed batch within the limit

**Found by** an independent model tester of the clients. No release had it.

**How it showed.** A signed line of 60,000 transfers was `invalid`, though the nodes took it as a whole block.

**Cause.** A block's cost had come to [count each owner once](a-block-of-many-owners-passed-the-memory-bound.md). The command added up single transactions, and so counted the owners for each.

**Fix.** It costs a cover and its batch together, as nodes do.

**Test.** `test_a_signed_batch_may_cost_as_much_as_a_block`, which failed without the fix.
