# A discard with no marker or catalog abandoned the cold folder

**Found by** an independent model tester of history, by reading.

**How it would show.** After such a resync the cold files stay on their volume, but nothing serves them or backs them up.

**Cause.** Only the markers and the catalogs named the folder, so the search covered only hot files.

**Fix.** It also reads the folders that are named for this node and directory, and takes the one with the newest versions. If the directory has had one and none is there, the discard changes nothing, since the volume may be away.

**Test.** `Discard.TheColdFolderOutlastsTheMarkerAndTheCatalog`.

**Cost.** If that volume is lost too, the operator removes `cold-token`, as the message says.
