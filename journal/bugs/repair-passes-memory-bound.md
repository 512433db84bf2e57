# A repair passed the memory bound

**Found by** an independent model tester of the stated limits.

**How it showed.** A 256 MiB node that had committed 20 blocks of 250,000 puts lost its shards' logs, and was killed at
every start.

**Cause.** A commit takes a block that wide through a few shards at a time. The repair applied it to all at once.

**Fix.** Both follow one rule, in `wide_block.h`.

**Test.** `test_a_repair_of_wide_blocks_stays_within_the_bound` in `tests/e2e/test_mending.py`.

**Cost.** A repair writes a checkpoint after each such block.
