# A lost Merkle file read as pruned

**Found by** an independent model tester of disks and repair, and by one of the embedding interface.

**How it showed.** A node that keeps every version lost the oldest file of `merkle`. It listed no damage, and answered
`pruned` for those versions for ever.

**Cause.** A log without its first file looks pruned. The ledger stores tell the two apart by the marker's floor, and
the Merkle store was not given it.

**Fix.** It is given the floor, so recovery and `verify` see the loss, and the log is made again from the shards'
frames.

**Test.** `TheMerkleStoresOldestFileIsMissedAndMadeAgain` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** None.
