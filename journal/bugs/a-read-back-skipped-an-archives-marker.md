# A read-back called an archive whole that had lost its marker

**Found by** an independent model tester of repairs and backups.

**How it showed.** Both copies of an archive's marker went bad under a running node. Its read-back let the only other
keeper be restored, and at its next start the archive could not be opened.

**Cause.** The pass mended one bad copy from the other, and did nothing if there was no other.

**Fix.** It writes both from the marker that the open archive holds in memory, if the archive's files are still there. A
marker that cannot be mended fails the read-back.

**Test.** `HardRepair.AnOpenArchiveThatLosesBothCopiesOfItsMarkerGetsThemBack`.

**Cost.** None.
