# A node that pruned before it sealed could not set its history aside

**Found by** a model review, with random orders of resyncs under retention.

**How it showed.** Setting aside failed with "no tables lead from version 0 to version 7" at every try. So such a node could not
rejoin by itself, and after a resync it needed peers for the state at its floor.

**Cause.** The snapshots at the floor were made only from the base and the tables. Sealing starts at the floor, which may lie above the base.

**Fix.** Where no tables lead to the floor, the snapshot is exported from the live state.

**Test.** `HistoryThatWasPrunedBeforeItWasSealedIsSetAside` in `tests/sync/ranges_test.cc`.

**Cost.** None.
