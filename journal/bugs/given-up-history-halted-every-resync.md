# Given-up history halted every resync

**Found by** a model-made fuzzer of resyncs and restores. It was new in 0.4.1.

**How it showed.** The network went back while a node was away, and a bit had flipped in one of that node's bases. Its first resync worked.
Each later one halted it as `recurring_fault` on a sound disk, and `restore` exited as `io`.

**Cause.** A discard gives a starting state to every set-aside range that lacks one, from the bases that it is about to delete. Those were of the other history.
The snapshot was written, read back, and did not give the range's root. A new file that fails its proof was taken for a failing disk.

**Fix.** The bases and tables must give the range's root before anything is written. If they do not, that shard keeps no start, as when its base is damaged.
So the attempt takes no room either, and a draft that fails is again only the disk's fault. Only stores that cannot open, and ranges with no start, pay for the second reading.
Each attempt now also reads the base afresh: a second one used to get what the first had left of it.

**Test.** `Rejoining.GivenUpHistoryWithNoStartStopsNoDiscard`, with the later snapshot below, at, within, at the end of and above the given-up versions.
