# Filling in history took the reserve of a full disk

**Found by** CI, in a step that had been put back into a test.

**How it showed.** A node with no room to fill in its history ran out of space for commits. It then fetched all that history, and stayed `disk_full`.

**Cause.** A full disk gives up its reserve, for recovery and sealing. The filler took that for free space.

**Fix.** While commits wait for space, the filler also leaves what they wait for.

**Test.** `test_filling_in_history_does_not_take_the_reserve_of_a_full_disk` in `tests/e2e/test_history.py`.

**Cost.** None.
