# A file system with no limit counted as full

**Found by** an independent model tester of the embedding interface.

**How it showed.** On ramfs, or tmpfs with `size=0`, every commit failed as `disk_full`.

**Cause.** Such a file system reports no blocks, and so no free ones.

**Fix.** No blocks at all means no limit.

**Test.** `test_a_file_system_with_no_limit_is_not_full` in `tests/e2e/test_mending.py`.

**Cost.** None.
