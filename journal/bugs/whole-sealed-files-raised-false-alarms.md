# Whole sealed files raised three false alarms

**Found by** an independent model tester of the clients and embedding.

| How it showed | Cause | Fix |
|---|---|---|
| `Export` of a genesis key's whole hash, in copied history, was `kCorrupt` | A scan began just after that hash at version 0, where a snapshot of the genesis has its entry | It begins at that position |
| A proof of a sealed version beside `Abort` was `kCancelled` | The read gave up with its own code | It is `kNotReady`, as the manual says |
| After a restore, files that it had rightly deleted were reported as damage | The scrub reached them before the sealer had retired them | The scrub passes over files that the marker no longer needs |

**Test.** The first three in `tests/sync/sealed_reads_test.cc`, which failed before.
