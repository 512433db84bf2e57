# A status advised a drop that had nothing to delete

**Found by** a model developer, on putting a removed step of a test back.

**How it showed.** A node that had no room to fill in its history said that `history drop` would delete what it had fetched. It had fetched nothing, and the command exited as `not_found`.

**Cause.** The filler added that advice to every lack of room.

**Fix.** It does so only while the node holds versions below a gap.

**Test.** `test_filling_in_history_leaves_a_small_disk_to_the_commits` in `tests/e2e/test_history.py` requires the advice and the command to agree.

**Cost.** None.
