# An embedder's backup failed beside pruning

**Found by** an independent model tester of the embedded engine.

**How it showed.** About one `CreateBackup` in a hundred, on an engine with a retention window, failed with `kPruned`
and saved nothing.

**Cause.** Pruning refuses leases from when it claims a floor, one write of the marker before the floor moves. The
backup gave up if the floor had not moved.

**Fix.** It waits for the claim to end, which it does whether or not that write succeeds.

**Test.** `EmbeddedBackup.WaitsForAFloorThatIsAboutToMove` in `tests/sync`.
