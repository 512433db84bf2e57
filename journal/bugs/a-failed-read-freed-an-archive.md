# A failed read of a marker let an archive be deleted

**Found by** an independent model tester of the core.

**How it showed.** A node waited at `disk_full`, keeping the only copy of old versions. Two reads of its marker failed for a shortage, and it deleted them.

**Cause.** `FindOlderHistory` reported a marker that it could not read as nothing at stake.

**Fix.** It reports the error. A full disk, filling in and a snapshot then keep the archive, and `resync` and `restore` take every version to be at stake.

**Test.** `History.AFullDiskKeepsWhatWasFetchedWhileAMarkerCannotBeRead`.

**Cost.** None: while the read keeps failing, the deletion would fail too.
