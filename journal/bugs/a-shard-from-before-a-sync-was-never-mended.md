# A shard from before a sync was never mended

**Found by** an independent model tester of the engine's files.

**How it showed.** One shard's folder was put back to a copy from before the node's snapshot. The node stayed `stranded` beside a whole peer.

**Cause.** A sync starts the logs at position 0 again, so the old log had whole frames where the horizon pointed. The repair took them for a log that ends below the floor, fetched the base, and met them again.

**Fix.** Frames are kept only if the first is of the version that belongs at that position. Otherwise the log starts again.

**Test.** `test_stores_from_before_a_sync_are_mended` in `tests/e2e/test_old_store_copies.py`, which tries four other stores too.
