# An archive that was not attached was deleted as the only copy

**Found by** a model's reading of the code, and then reproduced in tests.

**How it showed.** A node had fetched old versions from a member that was then lost. It deleted them when room ran short, when its check
met damage, or when they were left from before a restore to a lower version and a member offered version 0.

**Cause.** Whatever was not attached counted as something that could be fetched again. A left-over archive was compared only by the
number of its first version.

**Fix.** Before it deletes one for room or damage, the node asks afresh whether a member holds those versions. A left-over one also needs
its last header to be the engine's own. A finished one is attached however little room is left.

**Test.** `Backfill.DamageDeletesNoArchiveThatIsTheOnlyCopy`, `Backfill.ALackOfRoomDeletesNoArchiveThatIsTheOnlyCopy` and
`Backfill.AnArchiveFromBeforeARestoreKeepsVersionsThatTheLedgerLacks`.

**Cost.** A node whose disk is full stays so until a holder returns, or its operator adds space or moves the archive. A damaged archive is
checked again at each attempt. One that does not start at version 0 still makes way once every member has answered with a higher floor.
