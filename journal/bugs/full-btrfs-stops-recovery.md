# A full btrfs volume stopped recovery and reads

**Found by** an independent model tester of the embedded engine.

**How it showed.** Once the reserve had been spent and another file had taken its space, `Open` and `Abort` failed as `disk_full`.

**Cause.** Recovery always writes the overall marker again, to make sure that it is durable. On btrfs even an overwrite takes space.

**Fix.** If that write finds the disk full after the reserve has gone, and both copies already hold this very marker, recovery goes on. No copy is
written until the other is synced, so the marker is durable. The error stays latched in the marker's files, so nothing commits before another recovery.
Copies that differ still need the write, which is a known issue. The higher may read well and not be durable, so it cannot be served. Nor can it be
given up for the lower, since a lost write to the other copy looks the same, and then the higher was acknowledged.

**Test.** `FullDisk.AMarkerThatCannotBeOverwrittenStopsCommitsButNotReads`.

**Cost.** One more rollback when space returns.
