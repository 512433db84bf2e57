# A killed restore left no record

**Found by** an independent model tester of the operator's tools.

**How it showed.** A `restore --go-back` was killed while it deleted the old stores. `verify` passed, the node started
empty, and its vote log handed out the certificate that was being given up.

**Cause.** The record was written after the discard, since until then the data was not the restore's own work.

**Fix.** An empty record comes before any change. It needs no free block, hides the commit point, and gives a later run
no claim to what it finds.

**Test.** `KilledRestore.LeavesItsRecordFromTheFirstRemovalOn` in `tests/sync`.
