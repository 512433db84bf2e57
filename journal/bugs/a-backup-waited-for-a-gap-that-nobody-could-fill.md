# A backup waited for a gap that nobody could fill

**Found by** two independent model testers, of clients' records and of upgrades.

**How it showed.** `backup create --since 0` across a gap in a node's history saved the rest, but exited as `unavailable` and spoke of a node that was away. The manual promises `pruned`, with the range. It did so even with `--data`, which asks no node.

**Cause.** Every source with a gap offered that it may yet gain versions.

**Fix.** A wrong `pruned` would tell an operator to give up versions that can still be saved, and a running node may be filling its gap from a member that the job does not ask. So the node's [map](../decisions/one-map-of-history.md) says that a gap may close until a search has ended in which every peer answered and none had any of it. A stopped directory's gaps never close. The error names every gap.

**Tests.** `test_a_backup_of_a_stopped_node_calls_its_gap_pruned`, `test_so_does_one_of_a_running_node` and `Holes.ABackupWaitsOnlyForThoseThatMayClose`.
