# A resumed backup called saved versions pruned

**Found by** an independent model tester of the runbooks.

**How it showed.** A backup was killed, and the one before it lost its manifest. The next run saved everything, but exited as `pruned`, though no node pruned.

**Cause.** Finishing the interrupted backup noted a gap below it. The run then filled that gap, and still reported it.

**Fix.** Each backup that is finished clears the gaps that now restore.

**Test.** `BackupClaims.VersionsThatAResumedRunSavesAreNotCalledPruned`, which failed before.
