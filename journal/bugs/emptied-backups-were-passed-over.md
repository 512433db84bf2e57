# Backups whose folders were empty were passed over in silence

**Found by** an independent model tester of the operator's tools.

**How it showed.** The newest three folders were empty, as an interrupted copy leaves them. `verify` called the directory whole, and `restore` gave version 10 of 40.

**Cause.** A run that was killed while it planned also left an empty folder, so all such were ignored.

**Fix.** A folder gets its name only once it has its plan, and loses it before that is removed. An empty one above the last finished backup is damage, like a lost manifest.

The first fix still passed over a folder that held only another program's temporary file, as an independent model tester of the fix showed.

**Test.** `MixedBackups.AnEmptyFolderIsDamageUntilABackupFollowsIt`.

**Cost.** One more rename. A folder that an earlier release left empty counts as damage until the next backup.
