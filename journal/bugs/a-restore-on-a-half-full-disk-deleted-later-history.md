# A restore on a half-full disk deleted later history

**Found by** an independent model tester of interrupted syncs and restores.

**How it showed.** A backup of versions 0 to 50 was restored over a keeper of 0 to 200, and 51 to 200 were deleted.

**Cause.** If the backup began at the floor and the data did not fit twice, the restore kept nothing. It never looked at where the backup ended.

**Fix.** It always sets everything aside, and [gives up copies](a-restore-never-fitted-beside-its-old-history.md) only once the disk is really full.

**Test.** `Discard.ARestoreOnAHalfFullDiskKeepsWhatTheBackupLacks`.
