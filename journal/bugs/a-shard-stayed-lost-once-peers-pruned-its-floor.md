# A damaged shard stayed lost once the peers had pruned its floor

**Found by** the checker, with 120 validators and 180 followers that all kept 120 versions.

**How it showed.** Two followers had a bit flipped in a shard's oldest files. Both ended `stranded` at version 307,
though every peer held versions 251 to 391.

**Cause.** A repair fetches a shard at the node's own floor, which was 180. Nodes with one window prune in step, so
peers soon lack the floor of a node that has stopped. It then waited until its window had passed its commit point, which
can take as long as the window.

**Fix.** If the peers have pruned the floor, the repair raises it as far as retention would at the ledger's newest
certified version, and fetches the shard there. It first sees that a peer has that version, so a vain try gives nothing
up, and it keeps the proof of version 0. The node then learns afresh how far the ledger is, so that it holds its whole
window before it serves.

Fetching at the commit point would never race with the peers' pruning, but would give up versions inside the window.

**Test.** `HardRepair.AShardIsFetchedAtTheWindowsEdgeOnceThePeersHavePrunedTheFloor` and
`test_a_shard_is_mended_though_the_peers_have_pruned_its_floor`.

**Cost.** Such a repair runs twice. `RepairSource` has one more method, with a default.
