# A resync without markers guessed the floor wrongly

**Found by** the model-based test, in one episode of the whole CI and then in one of about ten reruns of that seed. The second half was found by reading the cause of the first.

**How it showed.** A node had pruned, lost both markers and was resynced. It listed versions 919 to 996 as set aside, but never served them again, and a backup from 919 was refused: "the next that it holds is 921". Nothing was lost. In the second half versions were lost: a node that held 2 to 17 kept only 9 to 17.

**Cause.** Only the marker knows the floor, and the guess at it ignored the shards' bases.

- Records are deleted by the file, so the oldest began at 920, while pruning had moved a base to 921. The range was listed from 919 and its starting snapshots were written at 921. A range with no start is never served. A later check raised the range if its first tables had gone, but a discard makes lost tables again before that check. Whether a base lies inside a file depends on when the sealer ran.
- Any snapshot within the oldest records was taken for the range's start, though the bases lay below it. That needs a shard that took a snapshot before those records merged.

**Fix.** The guess now reads the bases. A shard's state begins at its base or its oldest snapshot, whichever is lower. Snapshots raise the guess only if every shard's state begins above it. A base raises it if it is the oldest state of its shard, since pruning had reached it. An older range that was served begins where all its shards have a snapshot. The bases may be those of an unfinished restore, so they do not count if another range ends where this one's records begin.

**Tests.** `LostFloor.ARangeBeginsWhereItsBasesWerePrunedTo` and `LostFloor.ASnapshotAboveTheBasesTakesNoVersion` fail without the fix, with a catalog and without. `LostFloorOfAnOlderRange.ItBeginsWhereEveryShardHasASnapshot` passes either way: two tries to give its shards snapshots at different versions failed.

**Cost.** Where the files cannot tell, the guess stays low. Such a range keeps all its files, and is served again once a peer or another range gives its start.
