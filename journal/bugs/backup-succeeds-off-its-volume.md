# A backup succeeded off its volume

**Found by** an independent model tester of commands and volumes.

**How it showed.** The backups' volume was detached after the earlier backups had been read back. `backup create`
exited 0, and left a lone incremental under the mount point.

**Cause.** It made the whole path again, and vouched for files that it had read in another directory.

**Fix.** It writes through [the guard](../decisions/guarded-directories.md), and checks the directory before it claims success.

**Test.** `ChangedVolume.ABackupWritesNothingUnderABareMountPoint` in `tests/sync`.
