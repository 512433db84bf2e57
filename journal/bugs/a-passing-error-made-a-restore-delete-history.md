# A passing error made a restore delete history

**Found by** an independent model tester of interrupted syncs and restores.

**How it showed.** A restore under a low limit on open files deleted the unsealed versions. So did a resync after a killed restore.

**Cause.** Both fell back on `DiscardDirectory`, which sealed nothing.

**Fix.** `DiscardDirectory` opens the stores and seals by the same code as a running engine, and the fallback is gone.

**Test.** `Discard.StoresThatAreClosedAreSealedFirst`.
