# A discard deleted the logs of stores that could not open

**Found by** the model that [kept the versions after damage](a-discard-deleted-whole-versions-after-damage.md).

**How it showed.** With both markers lost, or a shard, or the end of one log, `resync --last-copy` and `restore` deleted every whole version that was not yet sealed.

**Cause.** Only a live engine had a sealer.

**Fix.** The discard seals straight from the logs each version that it can prove against its header (`history/salvage.h`). With no marker the last of them may never have been committed, so a range whose last header is not the peers' is tried at up to 64 earlier ones.

**A wrong guess.** Sealing was thought to need every shard. But the Merkle log has all their roots, and the tables come from the write sets.

**Test.** `Discard.WholeLogsOutlastTheMarkerAndAnyStoreButThoseOfRecords` and the three after it, and `test_a_resync_of_stores_that_cannot_open_keeps_their_logs`.

**Cost.** Such a discard needs room for those files.

**A regression.** An independent model tester found that a store which had gone with its folder made the discard fail for good. The folders are now made first (`DamagedDiscard.AStoreMayHaveGoneWithItsFolder`).

**Records that cannot be proved.** A sealed file needs each version's header, its shards' roots and all three logs of records. So records still went if the Merkle store and a shard were both lost, or the accumulator and the metadata, or one of the three.
A discard of a last copy now first copies every whole frame that it has not sealed into files of their own (`history/unproved.h`). Nothing serves them, since nothing proves them.
Sealing them with blank roots would have made files that every reader calls damaged. Moving the logs aside would have left a live marker without them after a crash.
`DamagedDiscard.RecordsThatCannotBeProvedStayUntilAWindowPassesThem` and `test_records_that_a_resync_cannot_prove_go_only_when_dropped` show it.

**A limit.** If a shard's base is lost, and neither the genesis nor a peer has the range's first state, its records stay but cannot be backed up. The shard's pages hold only the hashes of long keys and large values, so they could give its newest state only if it has none of those from before the base.
We looked for anything to rebuild it from, in directories that were restored with accounts of 64 hex digits. With 200 accounts a shard had no pages at all, since a small one is built from its base at each start. With 40,000 it had pages, but each of 200 sampled names was in a base and in no other file.
So the base is the only copy of each key that has not been written since, and no fix is possible on that node alone. What is left to try is matching the pages' hashes with a peer's present keys, which would miss every key deleted since, and one missing key fails the root. The records still continue an earlier backup that reaches them: `Holes.RecordsThatAreSetAsideWithNoStartContinueAnEarlierBackup`.
