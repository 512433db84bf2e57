# A rebuild with smaller buckets spoiled old versions

**Found by** an independent model tester of the paged state.

**How it showed.** An embedding program lost a checkpoint, and opened with a smaller `bucket_keys`. Old proofs of that shard failed, and `Export` gave false chunks.

**Cause.** The rebuild divided places that had been buckets. One at a tier's depth became a tier node with no tier records, so old reads took it as unchanged.

**Fix.** The log shows such a place: keys under it change, and no tier record names it. The rebuild never divides one. No format changes, so it holds for existing logs.

**Test.** `Retuning.ATreeThatIsRebuiltWithSmallerBucketsKeepsItsHistory`.

**Cost.** A rebuild hashes each logged key once more.
