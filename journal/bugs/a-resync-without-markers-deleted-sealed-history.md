# A resync without markers deleted all sealed history

**Found by** the author of the ranges, and reproduced by two independent model testers.

**How it showed.** With both markers lost, the runbook's `resync --last-copy` said that it kept older history, and deleted every sealed file.

**Cause.** With no marker no range was carried over, and recovery deleted sealed files by their names whenever no range was set aside.

**Fix.** Nothing is deleted by name any more: a file goes only if the marker's catalog names it and no range needs it. With no marker the ranges come from the newest catalog, or else from the chains of headers in the files.

**A wrong guess.** The floor's own records were first known by having no tables. An independent model tester showed that they merge with the next file. They are now known by lacking their parent's roots.

**Test.** `Discard.WithNoMarkerItFindsAFloorWhoseRecordsHaveMerged`, `Discard.SealedHistoryOutlastsTheMarkerAndTheCatalog`.

**Cost.** Strays outlast a resync.
