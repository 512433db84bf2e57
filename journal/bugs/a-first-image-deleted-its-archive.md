# A directory's first image deleted the archive on its other volume

**Found by** an independent model tester of the core, for an image at version 0. A model's reading of every path that removes an archive found the same for an image with no version.

**How it showed.** A data directory was put back from a machine's first image, and `archive` linked to a volume with the only copy of old
versions. A plain start emptied that volume.

**Cause.** A node at version 0 took a snapshot without looking at its archive, and so did one that began a snapshot again. Recovery took any
archive beside an empty marker for the remains of a discard.

**Fix.** A node with no window refuses a snapshot that would discard an archive, and replays or is stranded. A discard now removes the stores'
files last, and recovery removes an archive only while some are left. `resync` and `restore` count the archive of a directory with no version.

**Test.** `History.ADirectoryAtVersionZeroTakesNoSnapshotOverAnArchive` and `Restore.ADirectoryWithNoVersionKeepsAnArchiveThatNobodyDiscarded`.
`Restore.ADiscardThatFailedAtTheArchiveEndsAtTheNextStart` holds the new order.

**Cost.** An archive that a crash left under an earlier release's discard is treated as left over. A crash while such an image builds version 0,
or clears a damaged snapshot, leaves store files beside an empty marker, and [still looks like a discard](a-directory-with-no-version-can-lose-an-archive.md).

**Since then,** [this deletion has gone altogether](../decisions/only-one-command-deletes-an-archive.md), and tests of that rule have replaced those that expected it.
