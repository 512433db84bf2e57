# A full volume that holds only state shards cannot be pruned

**Found by** an independent model tester of limits.

**How it shows.** With one shard alone on a full volume, setting `retain_versions` frees nothing, and the node stays `disk_full`.

**Cause.** A shard drops its log only after it has written a new base. The only reserve is on the data directory's volume, where pruning the ledger stores also makes room.

**Fix.** Such a volume has [a reserve of its own](../decisions/pruning-without-logs.md#a-full-disk), which is lent only to pruning.

**Test.** `test_freeing_space.py::test_a_window_frees_a_full_volume_of_one_shard`.

That the floor sometimes never rose was [another bug](retried-commits-starve-pruning.md).
