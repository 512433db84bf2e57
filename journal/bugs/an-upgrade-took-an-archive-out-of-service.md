# An upgrade took an archive out of service

**Superseded:** [annexes have since been deleted](../decisions/archives-leave-the-engine.md).

**Found by** the author of the [importer](../decisions/importing-archives.md), and reproduced by an independent model tester of upgrades.

**How it showed.** With no room for the import, versions that 0.3.2 had served were `unavailable`. Those of an unfinished archive were called `pruned`.

**Cause.** Only the importer read an archive, and only an attached one changed a refusal.

**Fix.** An archive that shares a header with the node is served as an [annex](../decisions/annexes.md). The versions of any other are `unavailable`, unless it is of another history.

**Test.** `ArchiveImport.OneThatDoesNotFitIsStillServed`, `ArchiveImport.AnUnfinishedOneIsImportedOnceTheGapAboveItIsFilled`, and `test_one_that_cannot_be_imported_is_served`.

**Still open.** Peers and backups of the node get those versions only after the import, and proved entries do not cross into them. `ArchiveImport.OneThatDoesNotFitCanStillBeCopied` is expected to fail.
