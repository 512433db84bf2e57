# An older copy passed the stamp of an outside store that had sealed since

**Found by** an independent model tester of the runbooks, in 0.4.0.

**How it shows.** Copies of four directories were put back after an idle run. Nothing was `locked`, and 131 of 200 versions were `corrupt` on every node.

**Cause.** A stamp held only the store's progress. Sealing and pruning delete files at an unchanged progress.

**Fix.** The stamp also has a digest of the marker's catalog, floor and horizons, with the marker's sequence number when they last changed. A marker that differs and is older is refused, and `adopt` says that earlier versions are at stake. The catalog's own sequence lost, since it starts again when a catalog is rebuilt.

The new fields first lay in what 0.4.0 takes for padding. An independent model tester of upgrades then put back copies from before an upgrade, and started 0.4.0 on them. It took the new stamps for its own, committed, and lost the versions that had been sealed in between. So stamps now have format 2, which it refuses, and one of format 1 is written again at the first start.

**Cost.** One sync for each outside folder whenever the catalog, the floor or a horizon changes. Calling off an upgrade needs copies of the outside stores too.

**Test.** `Stamp.ACopyFromBeforeASealingIsRefusedThoughNothingWasCommittedSince`, `Stamps.PowerCutInASealingLocksNobodyOut`, `test_release_0_4_0_is_fenced_off_from_the_outside_stores`.
