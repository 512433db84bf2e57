# A resync deleted the last copy of another history

**Found by** an independent model tester of the stated limits.

**How it showed.** The validators had been revived from an older backup. A stopped follower alone held ten acknowledged
payments, and both `resync` and `restore` deleted them without `--last-copy`.

**Cause.** A peer counted as holding versions if its range of numbers covered them.

**Fix.** The peer must also show the same header for the newest version at stake. A command asks with `GetHeader`, and
a node with a sync's lease, so no message changed. The cost is that a command no longer counts a peer that does not
answer reads.

**Test.** `test_a_peer_with_another_history_under_the_same_numbers_holds_nothing` in `tests/e2e/test_last_copies.py`,
and `Holdings.TheSameNumbersAreNotEnough`.
