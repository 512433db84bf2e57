# A paused keeper made a repair cut a working shard

**Found by** an independent model tester of repairs.

**How it showed.** A shard's base had one bad bit. The only keeper was silent for some seconds, answered once and died.
The node deleted the whole shard, and was `stranded`.

**Cause.** Silence beside a member that prunes ends as `pruned`, which the repair took for damage of its own. So it went
on from fetching one block to replacing the shard, which cuts a base that is at the floor.

**Fix.** When peers lack the block, the shard is left as it is.

**Test.** `HardRepair.AShardIsNotReplacedBecausePeersOnceLackedABlockOfItsBase`.

**Cost.** None.
