# A snapshot below the floor was never mended

**Found by** an independent model tester of sealed history.

**How it showed.** Pruning was the first to meet two bad sectors in a snapshot. Every later sealed version was then `corrupt` in that shard, which stopped pruning, beside a whole peer.

**Cause.** A snapshot is proved by the records of its version, which had just been pruned.

**Fix.** If whole files lead past it, it is given up, which needs no peer. Otherwise the shard asks for a base at the floor, as it does for a table.

**Test.** `ASnapshotWhoseRecordsArePrunedIsGivenUpWithNoPeer` in `tests/faults/mending_without_logs_test.cc`.
