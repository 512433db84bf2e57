# Frames went under a read that had just chosen them

**Found by** a model's review of the horizons, before any release.

**How it showed.** Execution, or a read of the newest version, could fail as `pruned` on a node that keeps everything. It needed a value that was written between the old horizon and the new one, at the moment of the deletion.

**Cause.** The deletion waits only for readers that began before the marker took the new horizons. A later one still saw the log's old horizon, and chose the log for that value. The writing side expected such a reader to try again, and the reading side expected the horizon to stand still.

**Fix.** A view of a shard is stale once its log's start has moved, as it already was with a new base, and the read is made again.

**Test.** `WithoutLogs.FramesGoUnderAnExecutionThatBeganAfterTheHorizonRose`.
