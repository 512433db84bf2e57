# Two ranges claimed the same files

**Found by** a model-made fuzzer of resyncs and restores, on 0.4.1.

**How it showed.** The only node that kept all history had once gone back. Later it lost both markers and both copies of its catalog, and was resynced.
Versions 51 to 349 stayed set aside, and `status` called files missing though none was. A second copy of some versions did the same, with no going back.

**Cause.** With no catalog, each run of records that follow one another by their headers becomes a range. Two runs that began with the same files both claimed them,
but a catalog lists a file once. The shorter got them, and the longer had a hole.

**Fix.** The longest run takes its files first, by the function that later makes the catalog. Each other run begins where it branches off, and gets its starting state from the run that it leaves.
The node cannot know which run is the true one, and need not: if the longer was given up, the branch is joined first, and then the longer one up to the fork.

**Test.** `Rejoining.AFormerForkCostsNothingWhenMarkersAndCatalogAreLost`, with either branch the longer and the fork within a file or between two, and `NorDoesASecondCopyThatBeginsWithTheSameFiles`.
