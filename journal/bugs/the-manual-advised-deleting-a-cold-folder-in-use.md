# The manual advised deleting a cold folder that was in use

**Found by** an independent model tester of sealed history, in 0.4.0.

**How it shows.** The guide said that a node makes a new cold folder after a resync or a restore, and that the old one may go. Deleting it lost 599 of 600 versions.

**Cause.** The row dated from before discards kept history. They now carry the folder over.

**Fix.** The guide says to keep it.

**Test.** None: the fault was a sentence.
