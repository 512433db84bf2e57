# The sweep of deleted keys stalls pruning on a full disk

**Found by** a model-labelled review, before any release had it.

**How it shows.** Once a checkpoint had found the disk full, pruning failed at the first shard that had a mass delete to sweep. That shard kept its turn, so the others were never pruned.

**Cause.** The sweep passed on the checkpointer's latched error. A rollback does not clear that while the disk stays full, so as not to interrupt pruning.

**Fix.** On a full disk the sweep pauses, and pruning goes on.

**Test.** `Shrinking.ASweepThatCannotCheckpointHoldsNoPruningBack`.
