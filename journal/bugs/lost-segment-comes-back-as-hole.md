# A removed file came back with a hole

**Found by** an independent model tester of the core.

**How it showed.** A log's newest file was removed before the node's first write since its start. The next commit made
it again, with a hole for 50 versions, and nothing reported it.

**Cause.** An append opened its file with leave to create it.

**Fix.** An append creates a file only at its first sector. Otherwise a missing file fails the write, and recovery
repairs it.

**Test.** `LostSegment` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** None.
