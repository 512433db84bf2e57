# Files that were lost with the catalog could not be mended

**Found by** a model's review of mending without logs, before any release.

**How it showed.** With both copies of the catalog and one sealed file gone, a node halted, though its peers had everything. If the file was a table below the floor, the node opened, passed a read-back as whole, and refused that shard's old versions.

**Cause.** Mending starts from the catalog's entry for a lost file, and there was none. The check for gaps began at the floor, but a shard needs its tables from its base on.

**Fix.** A repair lists each gap as a missing file, with headers from the records that are left or from peers, who also vouch for the files before the gap. A gap below the floor is damage, for which the shard's base is fetched.

**Test.** `LostHistory.PeersVouchForTheFilesBeforeAGapInALostCatalog`, `LostHistory.WritesBelowTheFloorAreMissedThoughTheCatalogWasLostWithThem`, and the `Catalog` cases of `MendingWithoutLogs`.
