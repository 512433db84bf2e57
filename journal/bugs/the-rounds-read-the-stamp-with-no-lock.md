# The commit rounds read the stamp's state with no lock

**Found by** the thread sanitizer.

**How it showed.** It reported a race in one run of a restore's test.

**Cause.** The thread of rounds asks, as it starts, whether the stamps were raised. Since every amendment of the marker raises them, that could meet a restore's first step.

**Fix.** It asks under the marker's lock.

**Test.** `Restore.ADropThatFailedAtTheArchiveEndsAtTheNextStart` under the thread sanitizer, which shows it only if that thread starts late.

**Cost.** None.
