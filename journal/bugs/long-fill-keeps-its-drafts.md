# A long fill kept its drafts

**Found by** a model review of the filler, before its release.

**How it showed.** A snapshot whose source then had no records stayed on the disk until the whole gap was filled. The
names of all the files ever written stayed in memory too, some hundreds for each range.

**Cause.** Drafts ended only with the gap.

**Fix.** They end with each step that leaves nothing to publish.

**Test.** `ALongFillKeepsNoDraftsOfItsEarlierSteps` in `tests/sync/filler_test.cc`.
