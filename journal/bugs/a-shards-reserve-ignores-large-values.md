# A shard's reserve ignores its large values

**Found by** the author of the reserve. A model's review of the README showed that it was a bug, and no limit.

**How it shows.** A full volume of shards alone may lack the room to write the base that pruning needs.

**Cause.** The reserve is sized from the base and the pages. Large values lie in the log and the tables, and no shard adds them up.

**Still open.** No fix has been tried.

**Test.** `test_freeing_space.py::test_a_shards_reserve_has_room_for_its_large_values` is expected to fail.
