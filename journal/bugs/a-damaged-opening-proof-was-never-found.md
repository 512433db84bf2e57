# A damaged proof of version 0 was never found

**Found by** an independent tester of the core. After one bad bit in `opening-proof`, `verify` said
whole, and the node's backups could never again be compared with the genesis.

**Cause.** A damaged file was taken for one that had never been kept, and only a sync fetched it.

**Fix.** `verify` reports it. A node checks the file when it has caught up after a start, and
whenever it sees a peer with older history. It then asks its peers until one gives the proof, and
logs a warning while none does.

**Test.** `test_a_damaged_proof_of_version_0_is_found_and_fetched_again`.

A later suspicion that such a file blocks backups was wrong. With the file changed, emptied or unreadable, 33 of 33 backups of real nodes were made: of a keeper, of a node that prunes, and of one that had lost its first records. The last two warn that their opening is unproved.

**Cost.** One small read at each such check.
