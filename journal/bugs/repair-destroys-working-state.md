# A repair destroyed a working state

**Found by** an independent model tester of disks and repair.

**How it showed.** A node that served and committed had one bad bit in a shard's old log, and one in a later write set
that its peers had pruned. The scrub's repair cut 41 MB off the shard's log, could not apply the write sets again, and
left the node stranded for good.

**Cause.** The repair cut first, and only then read what was to bring the shard back. Three other steps did the same:
the Merkle store's log was cut before the shards' frames were read, a whole shard was dropped once peers had sent its
first part, and a ledger store once they had sent its first version.

**Fix.** Nothing whole is dropped until all that replaces it has been read. The write sets and the shards' frames are
read once beforehand. A fetched shard is written beside the old base, and a try that is stopped after the swap takes up
those chunks. A ledger store that still serves is rebuilt only after the source has given every frame. A store whose
source is not whole is left as it is, and stays listed as damaged. Write sets are used by themselves when only another
store's frame of that version is lost, since the root is checked afterwards.

Rewriting only the damaged frames in place was considered and not built: a frame's bytes depend on where the base stood
when it was written, so they need not fit. A ledger store that is rebuilt still depends on its peers between the trial
and the end.

**Test.** `AShardIsNotCutWhenAWriteSetThatWouldBringItBackIsLost`,
`AShardIsMendedThoughOtherRecordsOfALaterVersionAreLost`, `TheMerkleStoreIsNotCutWhenAShardsFrameIsLost` and
`AShardOutlastsPeersThatGoWhileItIsFetchedAndDoesNotStopPruning` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** A repair reads the write sets that it needs twice, and fetches a ledger store that it rebuilds twice. Fetching
a shard needs room for a second base.
