# A drop on a failing volume stopped commits

**How it showed.** A model-labelled review of `history drop` asked what happens when an operator drops an archive because its volume has died or gone read-only.

**Cause.** Pruning deletes a dropped archive, and it latches every I/O error as one of the main stores. Each recovery then met the same error again.

**Fix.** That failure is logged and retried. It latches nothing, and the rest of pruning goes on.

**Test.** `Restore.ADropThatFailsOnTheArchivesVolumeStopsNoCommit`.
