# A lost catalog and a lost accumulator waited for each other

**Found by** a model's review of mending without logs, before any release.

**How it showed.** A lone validator lost both, and halted with `only peers can replace what is lost`, though its files held everything.

**Cause.** The accumulator's first frame comes from the sealed records. Those were only taken into a new catalog on the word of both the metadata and the accumulator.

**Fix.** Either log's copy of a header is enough.

**Test.** The case `CatalogAndAccumulator` of `MendingWithoutLogs`.
