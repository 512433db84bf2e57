# Nearly empty shards stalled the mending of records

**Found by** the test of two nodes that mend each other, which passed with 200 accounts and failed with 20, before any release.

**How it showed.** A node never got a lost file from a peer that held it, but had lost the file before it.

**Cause.** A file starts with the shard roots of the version before it. No hash covers a shape, so the asker checked each empty or leaf root by fetching that shard's chunk. The peer could not open that version without its records.

**Fix.** A leaf now travels as the hashes of its key and value, which show that it is a leaf of that shard. With every leaf in its place, the state root proves the empty shards too, so the requests for chunks are gone. The peer finds the entry from its tables and the next file's start. It ends a reply after about 32 such reads, and the asker asks for the rest. Taking the roots from the asker's own earlier file was rejected, since both nodes may have lost it.

**Tests.** `ChangedValidators.TwoNodesWithNearlyEmptyShardsMendEachOther`, `StateTest.ShardRootsFromAPeerAreRefusedUnlessEachHashIsInItsPlace` and `LostHistory.RootsOfShardsWithOneEntryComeInSeveralReplies`.
