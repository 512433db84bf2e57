# The only copy of merged records was deleted

**Found by** a model's review of mending without logs, before any release.

**How it showed.** A crash came while a merge's inputs were being deleted, and the merged file was then lost. The next start deleted the fifteen inputs that were left, and with them all the node's old records.

**Cause.** Inputs were listed again only if every one was whole. Otherwise they stayed retired, and nothing asked whether their replacement still existed.

**Fix.** No retired file is deleted while its replacement is lost. If nothing is left of that, the inputs are all listed again, and only the damaged ones are lost.

**Test.** `Horizons.TheInputsThatAreLeftOfALostMergedFileStay`.
