# A shard's reserve ignores its large values

**Found by** the author of the reserve. A model's review of the README showed that it was a bug, and no limit.

**How it shows.** A full volume of shards alone may lack the room to write the base that pruning needs.

**Cause.** The reserve is sized from the base and the pages. Large values lie in the log and the tables, and no shard adds them up.

The reserve also stopped growing at a quarter of the volume, or at half of the spare room, whatever the base needed.

**Fix.** Such a shard adds up the sizes in its pages once after each recovery, a thousand buckets a second, and each commit adjusts the sum. The reserve follows the highest sum, since the floor may be at any version.
The room for the base and its checkpoint comes before commits, up to half of the volume. A base that is larger than that could not free what it takes.

An independent model tester then saw a reserve stay large after the base had outgrown the volume, which kept a third of it from commits. Such a reserve now shrinks, as `test_a_reserve_that_no_base_fits_in_is_given_to_commits` shows.
That test failed in CI when commits were slow: the reserve kept pace and still held a base, so the volume rightly filled. The base now outgrows it in one block.

**Options that lost.** The length of the log since the base is a bound that needs no reading, but it would reserve a quarter of the volume of every node that keeps all history. A sum in the checkpoint needs a new format, and the same pass for old data.

**Test.** `test_freeing_space.py::test_a_shards_reserve_has_room_for_its_large_values`. It used to look only at the file's size. It now fills the volume, sets a window, and needs the old base and values to go.

**Cost.** That pass, and a larger reserve. Nodes whose shards lie with their records pay nothing.
