# A passing error made a resync delete history

**Found by** an independent model tester of interrupted syncs and restores.

**How it showed.** One failed write, sync or open while the only keeper sealed for `resync --last-copy` cost every unsealed version, and the command exited 0. So did an outage that had ended earlier.

**Cause.** The discard tried once to seal, logged any error as a warning, and deleted the logs.

**Fix.** It recovers and seals up to three times, and on a full disk spends the reserve. Then it asks the catalog which versions are still at risk. Only damage to the old files lets it go on without them, or a full disk if a peer has read them back. Otherwise it fails, names them, and is tried again. `history drop` gives them up.

**A wrong guess.** Going on after any `corrupt` seemed enough, but a lost write makes the new file fail its proof with that code too.

**Test.** `Discard.AnErrorThatPassesCostsNoVersion`, `Discard.OneThatLastsNamesTheVersionsAndDeletesNothing`.

**Cost.** `resync --last-copy` on a disk that stays full may wait for space or for `history drop`.
