# Backups mixed two histories after pruning

**Found by** an independent model tester of the operator's tools.

**How it showed.** After going back, the usual job ran into the old directory when the floor was one above its newest
version. `create` and `verify` both exited 0 over two histories.

**Cause.** Both compared headers only where two backups share a version.

**Fix.** Where one begins just after the other, its first header's parent is compared. `verify` now checks each backup
against every earlier one that it touches. Across a wider gap nothing can be compared, but both commands already fail
there as `pruned`, and no restore crosses it.

**Test.** `BackupHistory.AnotherOneIsRefusedWhereItBeginsJustAfterTheLastBackup` in `tests/sync`.
