# Large blocks outrun a slow sealer though commits are slowed

**Found by** an independent model tester of recent fixes.

**How it showed.** A commit waits at most 0.2 s, so with blocks of a MiB the logs can still grow.

**Cause.** The delay has a bound, so that it never passes for a stall.

**Fix.** The bound starts at 0.2 s, and doubles after each interval that ends with more than that owed. What the last block owes is carried into the next interval, or a block that takes the sealer longer than one would go free. A stop, or a sealer that has caught up, ends a wait within 0.2 s.

**Cost.** A long wait can show as a stall, and a rollback waits for it.

**Test.** `SealingBacklog.CommitsOfLargeBlocksSlowDownToo`, which failed before, and `EvenIfOneBlockTakesTheSealerManyIntervals`.
