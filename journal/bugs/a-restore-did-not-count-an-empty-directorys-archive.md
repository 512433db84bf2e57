# A restore did not count the archive of a directory with no version

**Found by** an independent model tester of the fixes to archives.

**How it showed.** A directory with no version linked to the only copy of versions 0 to 100. A restore was killed, a newer backup came, and the same
command deleted the archive and exited 0, with neither `--yes` nor `--last-copy`. And a killed `restore --go-back` could leave half an archive
that its rerun kept, so that the node never filled in its history.

**Cause.** A restore took a directory with no version for one with nothing in it. Whatever it found there later passed for its own work.

**Fix.** If such a directory has an archive, the restore asks, checks that its versions are held elsewhere, and discards it before it begins.
The next tester showed that this missed an archive whose volume was away at the first run. So a restore that starts over now counts any archive, since it makes none.

**Test.** `Restore.OneThatStartsOverKeepsAnArchiveThatNobodyGaveUp`, which was expected to fail. It now agrees to overwrite, and expects the denial, also after an earlier run's record. The tester's three cases pass.

**Cost.** Such a restore needs `--yes`, and `--last-copy` if nobody else holds those versions.
