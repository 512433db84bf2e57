# The versions just below a lost file could not be proved

**Found by** an independent model tester of [an earlier fix](a-backup-left-out-history-below-a-gap.md).

**How it showed.** A node lost the records of versions 91 to 100. It still read those below, but no peer could copy them and no backup could save them.

**Cause.** A node of the accumulator is stored with its last leaf. So the path from an old version to the newest root needs some nodes from later files.

**Fix.** All earlier leaves need the same few nodes of a file, at most three a level. The sealer keeps those of every file in one small file, `seams`, which a proof reads only when a file of records fails.
A note in the catalog lost: 0.4.0 refuses unknown notes, and every node would hold them in memory. The first attempt forgot that a file's first leaf is the header of the version before it, whose left peaks now come from the file below.
An independent model tester then showed that one bad sector kept `seams` from ever being written again. That now counts as damage.

Nothing can help a file that was lost before the upgrade, since those hashes are gone with it. Backups and peers pass over the versions below it, as before.

**Test.** `Spans.TheVersionsJustBelowALostFileAreSavedAndCopied`, which was expected to fail.

**Cost.** About a kilobyte for each file of records. All of it is written again whenever those files change. It was not timed.
