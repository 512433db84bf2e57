# A sealed value that was changed with its checksums is served

**Found by** a model's audit of this journal.

**How it showed.** A test writes a table again with another value and good checksums. A plain read gives that value, and a proof is refused.

**Cause.** A table is read back and proved when it is written, and by `verify`. Later reads and the scrub check only its checksums.

**Fix.** A value is hashed with all that lie under its mark, up to its version's root. A header or a transaction must lead, through the accumulator, to the last header of its file, as the catalog has that. A statement's changes must be in the transactions that they name, and its newest value must be the root's. Searches peek, and check what they find.

At first, a record or a change was given on its checksums if other damage prevented its check, since it might be the only copy. A record is now refused then, and so is a key's value at the floor, or its absence from the sealed files there, which had not been checked at all. Checking an absence that only the floor's own base gave broke an existing test's bound on reads, and involves no sealed file, so that was taken out. The tables' digests vouch for the other changes. So damage in a file of records can cost the reads of its other versions too, until it is mended, and a full history needs the floor's root. Mending still uses all that is left of the file. A table that [leaves a change out](a-rewritten-table-left-a-change-out.md) needed a fix of its own.

Three attempts failed existing tests. Sharing the proofs' turns let a peer's sync hold up plain reads, so values have their own. Descending to each key's leaf cost a scan for each key of a batch. A change in a large transaction is checked as a value, since nobody had found the memory to read it. An independent model tester showed that this first held for every change in such a file, which made a statement 24 times as slow. Large versions in such a file still pay that price. The same tester showed that values failed while their marks were on an absent cold volume, so they now do without. A ledger of over a million keys still answers `unavailable` then, since hashing a whole shard would hold up other reads. No test covers that bound.

**Cost.** A sealed value now costs about as much as its proof, and hashes its neighbours' large values too. With a million accounts and 2,000 versions, the first attempt took `old_values_benchmark`'s p50 from 0.09 to 4.0 ms and its p99 from 0.7 to 12 ms. That was one run each, in memory, on a busy machine. The final code was not timed on that data.

**Test.** `SealedValues.OneThatItsRootDeniesIsRefused` and the other `ForgedFiles` tests, which all failed before. `RecordsWithOtherTransactionsBesideDamage` and `NoHistoryEndsWithAValueThatNoRootCanVouchFor` are of the later part.
