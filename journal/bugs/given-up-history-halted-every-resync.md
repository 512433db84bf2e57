# Given-up history halted every resync

**Found by** a model-made fuzzer of resyncs and restores. It was new in 0.4.1.

**How it showed.** The network went back while a node was away, and a bit had flipped in one of that node's bases. Its first resync worked.
Each later one halted it as `recurring_fault` on a sound disk, and `restore` exited as `io`.

**Cause.** A discard gives a starting state to every set-aside range that lacks one, from the bases that it is about to delete. Those were of the other history.
The snapshot was written, read back, and did not give the range's root. A new file that fails its proof was taken for a failing disk.

**Fix.** The bases and tables must give the range's root before anything is written. If they do not, that shard keeps no start, as when its base is damaged.
So the attempt takes no room either, and a draft that fails is again only the disk's fault. Only stores that cannot open, and ranges with no start, pay for the second reading.
Each attempt now also reads the base afresh: a second one used to get what the first had left of it.

**It needs no damage.** The fuzzer's author suspected that from the code, and real processes confirmed it. A follower with 150,000 accounts and a window of 200 went back from version 520 to 400, with 10 MiB free.
That was under the margin that commits keep, so the given-up versions got no start. Once pruning had written bases at version 501, a resync halted 0.4.1 in the same way. With the fix, two resyncs in a row ended serving.
Three earlier tries showed nothing, because the bases were still those of version 400, which both histories share, so the resync gave the range its start. Given-up versions that a window passes in that state can no longer be backed up. We accept that, since the alternative takes the commits' room.

**Test.** `Rejoining.GivenUpHistoryWithNoStartStopsNoDiscard`, with the later snapshot below, at, within, at the end of and above the given-up versions.
