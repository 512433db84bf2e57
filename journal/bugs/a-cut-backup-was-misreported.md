# A backup that was cut short was misreported

**Found by** an independent tester of the operator's tools. `list` said "does not restore" of the
only copy of 26 versions. While it was the last backup, `verify` passed and a plain `restore`
failed.

**Cause.** Both went by the version in the folder's name, which such a backup never reached.

**Fix.** `Folder::newest_saved` is the version that it did reach, and the summary and the default of
`restore` use it. Damage does not lower it. The restored node still knows that the ledger got
further.

**Test.** `BackupHistory.OneThatWasCutShortCountsAsFarAsItGoes`.

**Cost.** The JSON of such a backup has no state root.
