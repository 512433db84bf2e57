# A node could not recover until its archive's final check had ended

**Found by** an independent model tester of state and sync.

**How it showed.** One write failed as full while a backfill was verifying. The node answered nothing until all its older history had been read.

**Cause.** Giving up space, a repair, a resync and a stop all wait for the backfill, and its check could not be cancelled.

**Fix.** The check reads through a `StoppableDisk`, which fails every read once the session is cancelled. A check that was cut short is never
taken for damage, so the archive stays.

**Test.** `Backfill.CancellingEndsTheFinalCheckAndKeepsTheArchive`.

**Cost.** None.
