# A full validator emptied the logs of damaged stores

**Found by** an independent model tester of recent fixes. 0.4.0 has it too.

**How it showed.** A validator that had lost a shard, on a full disk, was given `resync --last-copy`. It truncated the only copy of its unsealed versions.

**Cause.** To make room for its vote log it emptied any stores that were not live, as if nothing of those could be kept.

**Fix.** Stores with a commit point wait for room or for `history drop`, damaged or not.

**Test.** `test_resync_without_room.py`.
