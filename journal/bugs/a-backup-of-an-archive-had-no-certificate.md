# A backup of an archive had no certificate

**Found by** an independent model tester of the runbooks.

**How it showed.** `backup create --data DATA/archive` succeeded, but `verify` and `restore` called the backup `corrupt` if they were given the genesis. A first change only added a warning.

**Cause.** An archive's marker has no certificate. Only the directory around it has one, of a later version.

**Fix.** The command opens each directory around the archive in turn, checks that it has the archive's last header, and proves that header under its certificate. The warning remains where the node has nothing that could certify the backup, as for an archive that was never finished. That backup may be the only copy, so it is still made.

**Test.** `test_a_backup_of_the_archive_itself_is_certified`, which failed before.
