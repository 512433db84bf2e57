# A resumed backup deleted the only copy of what it had saved

**Found by** an independent model tester of the operator's tools.

**How it showed.** A backup was interrupted, and the node pruned. The next run met one bad file, or once failed to read the plan, and deleted the whole folder.

**Cause.** What had been copied was kept only if the run had failed as `pruned`.

**Fix.** Whatever the cause, the folder is finished with what is usable of it. One with blocks that cannot be used is renamed. A read that fails ends the run, and changes nothing. At first a file that could never be read thus stopped every later run. It now counts as damaged if it fails three times while its neighbours read (`MixedBackups.AFileThatNeverReadsStopsNoLaterBackup`).

The first fix also kept a `--full` backup's snapshot above its bad file, so the blocks between were never fetched, with exit 0. An independent model tester of the fix found that. Such a snapshot is now kept only if the source has pruned it (`MixedBackups.NorDoesItsSnapshotHideTheBlocksThatItLacks`).

**Test.** `MixedBackups.ABadFileCostsAnUnfinishedOneNoOtherBlocks` and `MixedBackups.NorDoesAPlanThatCannotBeRead`.

**Cost.** A renamed folder takes space until the operator deletes it.
