# One stub's shards crowded out another's

**How it showed.** A model's review suspected it, and a unit test confirmed it. After a listed stub had signed 256 labels of a high term, no bulletin of the ordering stub was rebuilt, so every coded block would have needed a repair.

**Cause.** The collector forgot the lowest label first. Nobody checks a label's term, and labels that are never rebuilt raise nobody's term, so they stayed for good. Only a faulty stub signs such labels.

**Fix.** The collector forgets the oldest label of the stub that takes the most room. Forgetting by arrival was not built, since any validator could then crowd out new shards by replaying old ones.
The price is that replays of another stub's shards can hold an equal share of the room. So the room is at least 4 MiB for each stub that is listed at an epoch's first shard, which holds any bulletin. Only replays fill it.

**Test.** `Shards.AnotherStubsHigherTermCrowdsOutNothing` and `AnotherStubsOldShardsLeaveRoomForALargeBulletin`.
