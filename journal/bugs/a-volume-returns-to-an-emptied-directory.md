# A volume that returns to an emptied directory is refused

**Found by** an independent model tester of the fixes.

**How it shows.** An outside store's volume goes away, and a stand-in takes over. The data directory is emptied and syncs again. When
the old volume comes back, the node exits as `locked`, where 0.3.1 repairs the store. So it does if the directory lost its markers and
0.3.1 resynced it. Nothing is lost, and deleting the `owner` that the message names ends it.

**Cause.** The [claim's](an-older-copy-cuts-an-outside-store.md) token went with the directory's contents, or was retired at a
sequence number that had started again. Without it, a store that is behind the marker is refused.

**Not fixed.** The directory looks just like a new one in the place of another that was set aside and still needs the volume. Being
further on does not show that it has the same history or reaches as far back, so taking the store could delete the only copy of some
versions.

**Test.** `test_a_volume_comes_back_to_a_directory_that_was_emptied` is expected to fail. It also takes the way out.
