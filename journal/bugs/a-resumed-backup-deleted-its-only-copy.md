# A resumed backup deleted the only copy of what it had saved

**Found by** an independent model tester of the operator's tools.

**How it showed.** A backup was interrupted, and the node pruned. The next run met one bad file, or once failed to read the plan, and deleted the whole folder.

**Cause.** What had been copied was kept only if the run had failed as `pruned`.

**Fix.** Whatever the cause, the folder is finished with what is usable of it. One with blocks that cannot be used is renamed. A read that fails ends the run, and changes nothing.

**Test.** `MixedBackups.ABadFileCostsAnUnfinishedOneNoOtherBlocks` and `MixedBackups.NorDoesAPlanThatCannotBeRead`.

**Cost.** A renamed folder takes space until the operator deletes it. A file of an unfinished backup that can never be read must be removed by hand.
