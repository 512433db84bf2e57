# A restore deleted another history that was ahead of the backups

**Found by** an independent model tester of the operator's tools.

**How it showed.** The directory held a given-up history to version 30, and the backups of the new one ended at 20. The
restore took versions 11 to 20 for saved, and deleted their last copy.

**Cause.** Headers were compared only at the directory's commit point, if the backups reached it, and never when going
back.

**Fix.** They are compared at the newest version of each stretch that both hold. Stores too damaged to give an older
header are still compared only at their commit point.

**Test.** `BackupHistory.ARestoreSeesAnotherOneThatIsLongerThanTheBackups` in `tests/sync`.
