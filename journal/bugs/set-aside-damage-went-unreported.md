# Damage to history that is set aside went unreported

**Found by** an independent model tester of sealed history, in 0.4.0.

**How it shows.** `status` and `verify` were clean, and the backup of that last copy failed as `corrupt`.

**Cause.** Both skipped files that were set aside.

**Fix.** Both report them, and lost tables are made again. Such damage does not hold back a snapshot or change the node's custody. Records are fetched only once the range is served again, since until then peers may hold another history.

**Test.** `Ranges.DamageToWhatIsSetAsideIsReportedAndItsTablesAreMadeAgain`, and `SetAside.DamagedRecordsGiveWayToThoseOfAPeer`.
