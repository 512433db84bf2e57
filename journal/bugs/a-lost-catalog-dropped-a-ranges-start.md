# A lost catalog dropped the start of older history

**Found by** an independent model tester of sealed history.

**How it showed.** 16 whole snapshots became strays, and 353 of a window's 504 versions were unreadable.

**Cause.** The rebuilt catalog looked for snapshots only at the range's present first version, which retention had raised.

**Fix.** It takes an earlier snapshot if the tables lead from it to that version's root.

Another model tester lost versions in the same way with a cold folder. The trial catalog for that proof did not know the folder, so it refused every cold file, which passed for a snapshot that did not fit. It now has the folder.

**Test.** `SetAside.ALostCatalogFindsAStartThatRetentionHasPassed`, and `Ranges.ALostCatalogFindsThatStartInTheColdFolderToo`, which failed before.
