# `retain_size` pruned an archive as it was imported

**Found by** an independent model tester of the operator's tools.

**How it showed.** An upgraded node with 6 MiB of history in two archives, and a limit of 20 MiB, imported and pruned the same versions over and over, or deleted the archives.

**Cause.** The imported state [counted as history](retain-size-pruned-history-that-fitted.md). Fixing only that left the loop: a measurement that found the history within its size still remembered the oldest version as a floor, and pruned whatever was added below it.

**Fix.** Only a measurement that passes the limit sets a floor.

**Test.** `Discard.HistoryThatIsImportedLaterStaysIfItFitsTheRetainedSize`.
