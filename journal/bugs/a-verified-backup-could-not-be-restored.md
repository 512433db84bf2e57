# A backup that verified could not be restored

**Found by** an independent model tester of the runbooks.

**How it showed.** Two jobs' directories were merged, so one folder had two whole history files that overlapped. `backup verify` passed. `restore` discarded the node's data, failed three times and blamed the disk.

**Cause.** The check for missing files passed over the extra one, and the replay took it for another history. Nor did the proof before a discard check that one backup's blocks follow on from the one before.

**Fix.** Reading a folder leaves out files that overlap earlier ones, so every command sees the same files. Proving a route compares the headers at each seam.

**Test.** `MixedBackups.FilesThatOverlapVerifyAndRestore` and `MixedBackups.ARestoreDiscardsNothingForBlocksOfAnotherHistory`.

**Cost.** Two files are proved again at each seam.
