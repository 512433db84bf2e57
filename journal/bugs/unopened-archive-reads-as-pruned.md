# An archive that could not be opened read as pruned

**Found by** an independent model tester of the core.

**How it showed.** An archive lost one file. The node, which has no retention, called every version in it `pruned`.

**Cause.** The floor shown was that of the stores that had opened.

**Fix.** Those versions are refused as `corrupt`, so clients ask another node. All of them still are, not only those in
the lost file, until the archive is mended.

**Test.** `AnArchiveThatCannotBeOpenedIsNeitherPrunedNorGivenUp` in `src/engine/repair/repair_test.cc`.
`ALostArchiveCostsOnlyTheOlderHistory` had expected `pruned`, and now expects `corrupt`.

**Cost.** None.
