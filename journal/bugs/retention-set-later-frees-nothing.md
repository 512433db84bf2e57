# Setting retention on a small, full node frees nothing (open)

**Found by** an independent model tester of state and sync.

**How it shows.** A node with about 300 MiB fills its disk. With `retain_versions = 10` and `segment_size = "1MiB"` it frees nothing, and stays `disk_full`.

**Cause.** A log keeps the segment size that it began with, and retention frees only whole segments. Each log's one large segment also holds the newest version.

**Why it is open.** No fix was tried. Starting new segments at the new size is not enough, since nothing commits on a full disk to move the floor past the old
one. A fix must free part of a file. Punching holes needs a new disk call in every layer, and a durable record of where the log begins. Splitting the file needs
logs with segments of mixed sizes.

**Test.** `test_freeing_space.py::test_a_window_and_a_segment_size_that_are_set_later_free_a_full_disk`, which is expected to fail.
