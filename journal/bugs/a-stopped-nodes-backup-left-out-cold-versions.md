# A stopped node's backup left out its cold versions

**Found by** a tester whose fuzzer backed up a stopped node that had a cold folder.

**How it showed.** `backup create --data` passed over every version in that folder and exited as `unavailable`, though the volume was there. No run could save them. Release 0.4.1 did.

**Cause.** The map of history counts a cold folder only if it is named for the node, since a peer must not rely on one that another node may prune. A command that is given only a directory has no node's name.

**Fix.** An engine that only reads looks once whether the folder is there, and its map goes by that.

**Test.** `test_a_stopped_nodes_backup_has_its_cold_versions`.
