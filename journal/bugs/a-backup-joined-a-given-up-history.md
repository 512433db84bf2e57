# A backup joined a history that had been given up

**Found by** an independent model tester of the operator's tools.

**How it showed.** The newest backup lacked a file, and the ledger went back to the one before. `backup create` into the same directory exited 0. Once the file was put back, the newest version did not restore.

**Cause.** Only the newest version that could be restored was compared with the source.

**Fix.** Each later backup of another era is compared too, and reading back checks the seams.

An independent model tester of the fix took the manifest away instead, which leaves nothing to compare. `backup create` now refuses such a last backup if an era has begun since the one before it.
Nothing can tell it of a folder that is wholly away. So `restore` refuses versions for which a backup of a later era has other headers. It used to restore them.
That first judged only the route that was tried first, and an independent model tester of the fix got past it in three ways. Such backups are now marked unusable before any route is sought.
The same tester showed that this took a lagging node's confirmed version for a going back, and that deleting the backups before a full one hid a change of era. Both are mended. The first has no test here.

**Test.** `test_a_damaged_backup_of_given_up_versions_still_refuses_the_new`, and the rest of `test_backups_after_going_back.py`.

**Cost.** After permits, a directory whose last manifest is lost takes no backup until that folder is mended or moved out.
