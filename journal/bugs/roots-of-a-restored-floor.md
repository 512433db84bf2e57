# Nodes with one floor could not mend their first records

**Found by** a model's review of mending without logs, before any release.

**How it showed.** Two nodes were restored at the same version without its records. One lost its first sealed records, and the other answered `pruned` for ever, though it held them all.

**Cause.** A file starts with the shard roots of the version before it. For a floor with no records, the peer looked for those only in its logs, which had gone.

**Fix.** It takes them from the start of its own first file.

**Test.** `Horizons.APeerThatWasRestoredAtTheSameVersionSuppliesTheFirstRecords`.
