# A directory with no version can lose an archive when it starts over

**Found by** a model's reading of every path that removes an archive. It was shown on a simulated disk only.

**How it showed.** A data directory had no version, like a machine's first image, and `archive` held old versions. A kill while it built version 0
deleted them at the next start. So did a snapshot that failed its read-back, and a `restore` that started over after a lost write.

**Cause.** Store files beside an empty marker are the only sign of an interrupted discard, and an unfinished version 0 leaves the same.
A damaged snapshot and a restore's own work are cleared by a whole discard, with no check on the archive.

**Fix.** [No discard deletes an archive](../decisions/only-one-command-deletes-an-archive.md), so nothing has to tell one kind of discard from another.
We first thought that a discard would have to record whether it includes the archive, which changes the format and every recovery.
An [earlier fix to `restore`](a-restore-did-not-count-an-empty-directorys-archive.md) had left one case: a rerun did not count an archive that was away at first and had lost both markers.

**Test.** `Restore.ItKeepsThatArchiveThroughAKillWhileItBuildsVersionZero`, `Restore.ItKeepsThatArchiveWhenItClearsADamagedSnapshot`
and `Restore.ARerunKeepsAnArchiveThatHasLostItsMarkers`.
