# A sealed table that was rewritten with its checksums could leave a change out

**Found by** the model that fixed [changed sealed values](a-changed-sealed-value-is-served.md).

**How it showed.** A test wrote each table again without one version's writes. Statements then left those changes out.

**Cause.** No root commits to a key's list of changes, and only checksums tied a table to the one that had been proved.

**Fix.** Each piece of a table now leads by SHA-256 to a digest, which the catalog keeps from the time of the proof. A table that differs is damage, and is made again from the records.
The hashes lie in bytes that the index does not name, and the digest in a note that release 0.4.0 keeps and ignores, so that release still reads the directory.

Three other ways lost. Proving a table against the records at its first read costs all the records of its versions. Checking the value before each change misses a pair that cancels. One hash of the whole file costs its reading at every start.

**Cost.** 32 bytes and one SHA-256 for each piece, and one more read to open a table. It was not timed. A lost catalog takes each table's word for its digest.

**Test.** `ForgedFiles.TablesThatLackWrites`, which failed before, and `SealingTest.NoByteOfATableCanBeChangedWithItsChecksums`.
