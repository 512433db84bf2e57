# A pruned log's oldest file was never mended

**Found by** an independent model tester of disks and repair, and by one of the embedding interface.

**How it showed.** A node with a retention window lost the oldest file of a ledger store. It stayed `recovering` for
ever, asking its peers for the version above its own commit point.

**Cause.** With that file gone the repair took the floor's frame to lie at position 0. It wrote the whole window there,
never met a whole frame, and had no other stop.

**Fix.** A rewrite that reaches the commit point somewhere else than the log's end has failed, and the store is rebuilt
from the floor.

**Test.** `APrunedLogThatLosesItsOldestFileIsFetchedAgain` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** The whole window of that store is fetched, not only the lost file. Checksums are chained forwards, so the lost
frames cannot be placed from the first whole one.
