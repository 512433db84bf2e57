# Lost records were fetched whole or not at all

**Found by** an independent model tester of sealed history. The journal had admitted it.

**How it showed.** A keeper lost a file of records, of which its pruning peer still held 279 versions. It fetched none.

**Cause.** A fetch began at the file's first version, and gave up there.

**Fix.** The node finds the peers' floor by halving, and writes a file of the versions above it. The lost file stays listed, under its own name, for the rest. So nothing is deleted, and the damage is not forgotten.
If the old file is put back, the rest is copied out of it. Retiring it would have deleted whatever was still readable.

At first the version at the peers' floor stayed lost. A file starts with the shards' roots of the version before it, which they have pruned. The node now works those out from its own marks and tables, and checks them against the header (`LostHistory.TheVersionAtThePeersFloorComesBack`).

**Test.** `TheRestOfAFileThatWasFetchedInPartComesBackLater` in `tests/faults/mending_without_logs_test.cc`.

If those tables are lost too, nobody has the roots, so the file starts without them, as a floor's does. Its readers had taken it for granted that only a range's first file does.
They now turn to the file before it, a peer that copies it asks for the roots, and a merge writes them in.
`LostHistory.TheVersionAtThePeersFloorComesBackThoughItsTablesAreLostToo` failed before, and `SealingTest.RecordsThatStartWithoutRootsMayFollowOthers` covers the readers.
