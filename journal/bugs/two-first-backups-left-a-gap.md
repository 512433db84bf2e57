# Two first backups at once left a gap in a bucket

**Found by** a tester who started, paused and killed several jobs at random against one bucket.

**How it showed.** Two jobs found the bucket empty, and each saved a snapshot of its own newest version. Both exited 0, and so did every later
job, but no backup held the versions between the two. `verify` exited as `pruned` from then on, though the nodes still had them.

**Cause.** A bucket has no lock, and its conditional writes only order jobs that choose the same folder. A job that has a base takes up from it, so only first backups were affected.

**Fix.** A job that found no finished backup lists the bucket again after it has written its manifest. So the last to finish sees the others,
and it goes on as if it had been given `--since`. If that job is killed just then, the gap stays until `verify` names it and `--since` fills it.

**Test.** `test_two_first_backups_at_once_leave_no_gap`.
