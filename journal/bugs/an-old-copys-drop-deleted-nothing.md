# An old copy's drop reported success and deleted nothing

**How it showed.** A model-labelled review ran `history drop --attached` on an old copy whose linked archive a newer copy had extended. The command succeeded, and the files stayed.

**Cause.** Only the removal, which runs later, checked that the archive ends at or below the floor.

**Fix.** The command, its dry run and `Engine::DropArchive` refuse such an archive as `mismatch` before they change anything, and say what to do.

**Test.** `Restore.AnOldCopyRefusesToDropAnArchiveThatANewerOneHasExtended`.
