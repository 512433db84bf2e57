# A size that is set late is passed for a long time

**Found by** an independent model tester of the core. It is still open.

**How it shows.** With about 300 MiB of history, `retain_size = "20MiB"` left 100 MiB, against 21 when it was set from the start.

**Cause, by reading.** Files that were merged before the setting straddle the floor. They go only once it has passed all of them, and count as nothing until then.

**Why it stays.** No fix was tried. Counting them would prune history that fits, and splitting sealed files is a new way to delete history.

**Test.** `Retention.ASizeThatIsSetAfterMergesStillBoundsTheFiles` is expected to fail.
