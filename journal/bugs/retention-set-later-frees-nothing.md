# Setting retention on a small, full node frees nothing

**Found by** an independent model tester of state and sync.

**How it shows.** A node with about 300 MiB fills its disk. With `retain_versions = 10` and `segment_size = "1MiB"` it frees nothing, and stays `disk_full`.

**Cause.** A log keeps the segment size that it began with, and retention frees only whole segments. Each log's one large segment also holds the newest version.

**Fix.** Where a log's segments are larger than the configured size, pruning raises its horizon, which punches a hole in the first.

A hole frees no inode, and the proof of version 0 took the one that the reserve gave up, so a volume with none stayed full. A node that keeps every version now holds 64 empty files, and removes them once retention is set.

**Test.** `test_freeing_space.py::test_a_window_and_a_segment_size_that_are_set_later_free_a_full_disk`, and `test_they_free_a_disk_that_is_out_of_inodes_too`.
