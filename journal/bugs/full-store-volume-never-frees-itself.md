# A full volume that holds only state shards cannot be pruned (open)

**Found by** an independent model tester of limits.

**How it shows.** With one shard alone on a full volume, setting `retain_versions` frees nothing, and the node stays `disk_full`.

**Cause.** A shard drops its log only after it has written a new base. The only reserve is on the data directory's volume, where pruning the ledger stores also makes room.

**Why it is open.** No fix was tried. It needs a reserve on each such volume that is as large as the next base. The shard does not know that size, since large values
lie only in its log, and such a reserve would take a large part of every existing volume.

**Test.** `test_freeing_space.py::test_a_window_frees_a_full_volume_of_one_shard`, which is expected to fail.

That the floor sometimes never rose was [another bug](retried-commits-starve-pruning.md).
