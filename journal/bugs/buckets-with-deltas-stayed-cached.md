# Buckets with deltas stayed cached beside a large block

**Found by** a model tester of the draft layout, before it became the default.

**How it showed.** A node with `--memory 480MiB` opened 190,000 accounts, and was then sent one legal block of large values. It passed its
bound, though the manual says that it empties its cache for such a block.

**Cause.** `Tree::EmptyCache` skipped every bucket that had a delta, because a delta is held nowhere else in memory. In the older layout
no bucket had one. In this one, after some traffic, nearly every cached bucket does, so almost nothing was freed.

**Fix.** Such a bucket becomes bare: it keeps only its delta, and the rest is read again from its page.

**Test.** `HotKeys.MakingRoomGivesUpTheBucketsThatHaveDeltas`.
