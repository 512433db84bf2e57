# One bad block stopped all pruning

**Found by** an independent model tester of disks and repair, and by one of state and sync.

**How it showed.** With one bad bit in a shard's base that no peer could mend, the 15 sound shards grew from 34 to 245
MiB.

**Cause.** The shards take turns at pruning, and an error kept the turn with the damaged one.

**Fix.** A damaged shard loses its turn. Its own log still cannot be pruned until a peer holds this node's floor.

**Test.** `AShardOutlastsPeersThatGoWhileItIsFetchedAndDoesNotStopPruning` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** None.
