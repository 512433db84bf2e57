# Lost records were fetched whole or not at all

**Found by** an independent model tester of sealed history. The journal had admitted it.

**How it showed.** A keeper lost a file of records, of which its pruning peer still held 279 versions. It fetched none.

**Cause.** A fetch began at the file's first version, and gave up there.

**Fix.** The node finds the peers' floor by halving, and writes a file of the versions above it. The lost file stays listed, under its own name, for the rest. So nothing is deleted, and the damage is not forgotten.
If the old file is put back, the rest is copied out of it. Retiring it would have deleted whatever was still readable.

**Cost.** The version at the peers' floor stays lost. A file starts with the shards' roots of the version before it, which they have pruned.

**Test.** `TheRestOfAFileThatWasFetchedInPartComesBackLater` in `tests/faults/mending_without_logs_test.cc`.

**Still open.** That one version is a known issue. `LostHistory.TheVersionAtThePeersFloorComesBack` is expected to fail.
