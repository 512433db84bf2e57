# A sealed table that was rewritten with its checksums could leave a change out

**Found by** the model that fixed [changed sealed values](a-changed-sealed-value-is-served.md).

**How it showed.** A test wrote each table again without one version's writes. Statements then left those changes out.

**Cause.** No root commits to a key's list of changes, and only checksums tied a table to the one that had been proved.

**Fix.** Each piece of a table now leads by SHA-256 to a digest, which the catalog keeps from the time of the proof. A table that differs is damage, and is made again from the records.

Three other ways lost. Proving a table against the records at its first read costs all the records of its versions. Checking the value before each change misses a pair that cancels. One hash of the whole file costs its reading at every start.

**Cost.** 32 bytes and one SHA-256 for each piece, and one more read to open a table. It was not timed.

**Test.** `ForgedFiles.TablesThatLackWrites`, which failed before, and `SealingTest.NoByteOfATableCanBeChangedWithItsChecksums`.

## Tables with no digest

That fix left out the tables of release 0.4.0. A merge took them as they were, and a lost catalog took each table's word for its digest. Making each again would have read all history once for each shard.

**Fix.** Such a table is proved against the write sets of its records, by the sums that `verify` uses, before any of its changes is listed. One reading of the records serves all 16 shards. The sealer does this newest first, and then lists the table with a digest, after copying it if 0.4.0 wrote it. No merge takes it before that. A read that comes first makes the proof itself if that takes up to 64 MiB of records, or if the engine is read-only. A table that the records deny is made again.

Two first attempts failed existing tests. Copying every table rewrote the cold volume after a lost catalog, so one that has its hashes now stays in place. Demanding all of a table's records refused statements while the last of them were only in the logs, so a proof may now end early.

An independent model tester of this fix removed a late file of records under a large table. Statements below that file were then `unavailable` for good: they waited for the sealer, which tried to prove only whole tables. It now proves a table as far as its records go, and a read beyond them is `corrupt` at once.
The tester also called the upgrade off as the changelog said, and 0.4.0 missed the cold tables, which had been replaced by their copies. The changelog now says to copy the cold folder too.

**Cost.** After the upgrade, a node reads its sealed records once and copies its tables, cold ones too. After a lost catalog it only reads. Until then, a statement that reaches a larger table is `unavailable`. If records under such a table are lost, its statements from there on are `corrupt` until a peer supplies them. None of this was timed.

**Test.** `ForgedFiles.TablesThatLackWritesAndWhoseDigestsAreUnknown`, which failed before, and `ForgedFiles.TablesGetTheirDigestsBackOnlyFromTheRecords`. `ForgedFiles.ATableTooLargeForAReadToProveIsProvedUpToItsLostRecords` failed while the sealer proved only whole tables.
