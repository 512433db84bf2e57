# An interrupted first backup was deleted

**Found by** reading, as a lead. A first backup with `--since` was interrupted, its source pruned,
and the next run deleted the blocks that it had copied.

**Cause.** Blocks were always copied first, and they restore nothing without the snapshot that they
follow.

**Fix.** The oldest part is copied first, which here is the snapshot. Every block that is copied
after it can be restored, and so is kept.

**Test.** `BackupHistory.AnInterruptedFirstBackupKeepsWhatItsSourceThenPrunes`.

**Cost.** None.
