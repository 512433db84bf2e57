# Large blocks outrun a slow sealer though commits are slowed

**Found by** an independent model tester of recent fixes.

**How it showed.** A commit waits at most 0.2 s, so with blocks of a MiB the logs can still grow.

**Cause.** The delay has a bound, so that it never passes for a stall.

**Fix.** The bound starts at 0.2 s, and doubles after each interval that ends with more than that owed. What the last block owes is carried into the next interval, or a block that takes the sealer longer than one would go free. A wait ends within 0.2 s at a stop, or once the sealer has caught up or wants to borrow memory, which the waiting block may hold.
The second test also showed that a sealer ten times slower than commits passed for stuck, so what it frees is now added up.
At first that had to reach three times the size of long logs, and the test's bound was raised from 1 MB to 4 MB to fit. Even once that size is far more than logs seem to free by growing in steps.
With that threshold the test ends with 0.81 MB where it had 2.55, and has its first bound again.

**Cost.** A long wait can show as a stall, and a rollback waits for it.

**Test.** `SealingBacklog.CommitsOfLargeBlocksSlowDownToo`, which failed before, and `EvenIfOneBlockTakesTheSealerManyIntervals`.
