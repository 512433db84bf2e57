# An archive whose volume was late was forgotten, and then deleted

**Found by** an independent model tester of the core.

**How it showed.** The archive lay behind a link, on a volume that was late for one start. The node gave it up. With the
volume back it counted as unfinished work, and the next full disk deleted the only copy of 300 versions.

**Cause.** An archive with no files was taken for one that had lost them.

**Fix.** If its name is there with nothing behind it, the node lists it as damaged, writes nothing there, and keeps it
attached.

**Test.** `AnArchiveThatCannotBeOpenedIsNeitherPrunedNorGivenUp` in `src/engine/repair/repair_test.cc`.

**Cost.** After a volume is really lost, the operator must remove the empty folder or the link before the node fills in
again.
