# A full btrfs volume stopped recovery and reads

**Found by** an independent model tester of the embedded engine.

**How it showed.** Once the reserve had been spent and another file had taken its space, `Open` and `Abort` failed as `disk_full`.

**Cause.** Recovery always writes the overall marker again, to make sure that it is durable. On btrfs even an overwrite takes space.

**Fix.** If that write finds the disk full after the reserve has gone, and both copies already hold this very marker, recovery goes on. No copy is
written until the other is synced, so the marker is durable. The error stays latched in the marker's files, so nothing commits before another recovery.
Copies that differ still need a write. The higher may read well and not be durable, so it cannot be served. Nor can it be
given up for the lower, since a lost write to the other copy looks the same, and then the higher was acknowledged.
So that write goes to [a spare file](inspect-can-fall-on-a-full-disk.md), which was allocated and never written. On btrfs the first write to such a file takes no space. It replaces a torn copy too.

**Test.** `FullDisk.AMarkerThatCannotBeOverwrittenStopsCommitsButNotReads` and `NorDoesOneWhoseCopiesDifferStopReads`. `test_a_full_btrfs_volume_recovers_from_a_crash_between_the_markers_copies` runs on real btrfs, and fails without the spare.

**Cost.** One more rollback when space returns.
