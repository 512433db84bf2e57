# A restore missed a route past two damaged backups

**Found by** an independent model tester of the operator's tools.

**How it showed.** Two backups had each lost a file. A version whose blocks were all whole was refused as `corrupt`.

**Cause.** The search passed over the backups once, oldest first. The blocks that lead past one damaged backup may be
in a later one that is damaged too, and go on in an earlier one.

**Fix.** Each step takes the oldest backup that has the next block.

**Test.** `BackupHistory.ARouteMayGoFromALaterBackupToAnEarlierOne` in `tests/sync`.
