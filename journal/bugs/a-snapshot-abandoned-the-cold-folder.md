# A pruning node abandoned its cold folder at a snapshot

**Found by** an independent model tester of sealed history.

**How it showed.** The old folder kept its files for good, and nothing named it.

**Cause.** A discard that set nothing aside forgot the catalog and the folder.

**Fix.** The marker keeps both for as long as the catalog names a cold file, and the next live engine deletes those.

**Test.** `Discard.ColdFilesThatItGivesUpAreDeleted`.
