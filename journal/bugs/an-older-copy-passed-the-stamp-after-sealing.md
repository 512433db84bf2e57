# An older copy passed the stamp of an outside store that had sealed since

**Found by** an independent model tester of the runbooks, in 0.4.0.

**How it shows.** Copies of four directories were put back after an idle run. Nothing was `locked`, and 131 of 200 versions were `corrupt` on every node.

**Cause.** A stamp held only the store's progress. Sealing and pruning delete files at an unchanged progress.

**Fix.** The stamp also has a digest of the marker's catalog, floor and horizons, with the marker's sequence number when they last changed. A marker that differs and is older is refused, and `adopt` says that earlier versions are at stake. The catalog's own sequence lost, since it starts again when a catalog is rebuilt. The new fields lie in what 0.4.0 takes for padding.

**Cost.** One sync for each outside folder whenever the catalog, the floor or a horizon changes.

**Test.** `Stamp.ACopyFromBeforeASealingIsRefusedThoughNothingWasCommittedSince`, `Stamps.PowerCutInASealingLocksNobodyOut`.
