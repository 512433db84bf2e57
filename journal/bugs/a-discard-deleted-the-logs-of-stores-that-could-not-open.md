# A discard deleted the logs of stores that could not open

**Found by** the model that [kept the versions after damage](a-discard-deleted-whole-versions-after-damage.md).

**How it showed.** With both markers lost, or a shard, or the end of one log, `resync --last-copy` and `restore` deleted every whole version that was not yet sealed.

**Cause.** Only a live engine had a sealer.

**Fix.** The discard seals straight from the logs each version that it can prove against its header (`history/salvage.h`). With no marker the last of them may never have been committed, so a range whose last header is not the peers' is tried at up to 64 earlier ones.

**A wrong guess.** Sealing was thought to need every shard. But the Merkle log has all their roots, and the tables come from the write sets.

**Test.** `Discard.WholeLogsOutlastTheMarkerAndAnyStoreButThoseOfRecords` and the three after it, and `test_a_resync_of_stores_that_cannot_open_keeps_their_logs`.

**Cost.** Such a discard needs room for those files.

**A regression.** An independent model tester found that a store which had gone with its folder made the discard fail for good. The folders are now made first (`DamagedDiscard.AStoreMayHaveGoneWithItsFolder`).

**Still open.** A sealed file needs each version's header and shards' roots. So records still go if the Merkle store and a shard are both lost, or the accumulator and the metadata. `DamagedDiscard.WholeRecordsOutlastTheMerkleStoreAndAShard` is expected to fail.

If a shard's base is lost, and neither the genesis nor a peer has the range's first state, its records stay but cannot be backed up. The shard's pages could have given its newest state, but only an open engine reads them.
That has not been tried. `SetAside.TheNewestStateOfAShardOutlastsItsBase` is expected to fail.

The simulation's seed 1939 loses a start with no damage: a node with a window is restored to within its history, and at once takes a snapshot. The later versions are then listed as held, and lack their state. That has not been traced, and has no test of its own.
