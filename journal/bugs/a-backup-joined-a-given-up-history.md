# A backup joined a history that had been given up

**Found by** an independent model tester of the operator's tools.

**How it showed.** The newest backup lacked a file, and the ledger went back to the one before. `backup create` into the same directory exited 0. Once the file was put back, the newest version did not restore.

**Cause.** Only the newest version that could be restored was compared with the source.

**Fix.** Each later backup of another era is compared too, and reading back checks the seams.

An independent model tester of the fix took the manifest away instead, which leaves nothing to compare. That is a known issue.

**Test.** `test_a_damaged_backup_of_given_up_versions_still_refuses_the_new`.

**Cost.** None.
