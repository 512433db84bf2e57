# A sealed table that was rewritten with its checksums could leave a change out

**Found by** the model that fixed [changed sealed values](a-changed-sealed-value-is-served.md).

**How it showed.** A test wrote each table again without one version's writes. Statements then left those changes out.

**Cause.** No root commits to a key's list of changes, and only checksums tied a table to the one that had been proved.

**Fix.** Each piece of a table now leads by SHA-256 to a digest, which the catalog keeps from the time of the proof. A table that differs is damage, and is made again from the records.

Three other ways lost. Proving a table against the records at its first read costs all the records of its versions. Checking the value before each change misses a pair that cancels. One hash of the whole file costs its reading at every start.

**Cost.** 32 bytes and one SHA-256 for each piece, and one more read to open a table. It was not timed. A lost catalog takes each table's word for its digest.

**Test.** `ForgedFiles.TablesThatLackWrites`, which failed before, and `SealingTest.NoByteOfATableCanBeChangedWithItsChecksums`.

**Still open.** Release 0.4.0's tables have no digest, and a merge or a lost catalog takes them as they are. Only the records could vouch for them. Making each again would read and hash all history once for each shard, cold files too, on every node that upgrades, while merges wait. That was judged worse than the fault, and was not built. `ForgedFiles.TablesThatLackWritesAndWhoseDigestsAreUnknown` is expected to fail.
