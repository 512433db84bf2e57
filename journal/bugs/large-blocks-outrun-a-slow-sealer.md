# Large blocks outrun a slow sealer though commits are slowed

**Found by** an independent model tester of recent fixes.

**How it showed.** A commit waits at most 0.2 s, so with blocks of a MiB the logs can still grow.

**Cause.** The delay has a bound, so that it never passes for a stall.

**Fix.** None has been tried. It is a known issue.

**Test.** `SealingBacklog.CommitsOfLargeBlocksSlowDownToo`, which is expected to fail.
