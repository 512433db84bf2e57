# Retried commits kept a full volume from being pruned

**Found by** the expected-to-fail test of a full volume of shards, in which the floor sometimes never rose.

**How it showed.** A store's own volume was full, and the node had a retention window that would have freed it. The floor stayed at 0,
and the node stayed `disk_full`.

**Cause.** Only the data directory's volume has a reserve, whose absence holds blocks back while pruning works. With another volume full,
each recovery was followed at once by the same block. Its failure stopped the pruning before that had written the new floor.

**Fix.** A recovery from a full disk that still has its reserve returns only after pruning's first step, or after five seconds. That step
raises the floor by however little is due, and drops the ledger stores' files.

**Test.** `FullVolume.RetriedCommitsDoNotKeepPruningFromFreeingIt`.

**Cost.** Such a recovery takes up to five seconds longer.
