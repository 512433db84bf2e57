# A backup waited for a gap that nobody could fill

**Found by** two independent model testers, of clients' records and of upgrades.

**How it showed.** `backup create --since 0` across a gap in a node's history saved the rest, but exited as `unavailable` and spoke of a node that was away. The manual promises `pruned`, with the range. It did so even with `--data`, which asks no node.

**Cause.** Every source with a gap offered that it may yet gain versions.

**Fix.** A stopped directory no longer offers that for a gap. It still does for damage, and for an archive that is away.

**Still open** for running nodes, where no fix was built. Such a node may be filling the gap from a member that the job does not ask, so only the node can say that nobody holds it. Its offers come from its engine, which does not know that. A wrong `pruned` would tell an operator to give up versions that can still be saved.

**Tests.** `test_a_backup_of_a_stopped_node_calls_its_gap_pruned`, which failed before. `test_so_does_one_of_a_running_node` is expected to fail.
