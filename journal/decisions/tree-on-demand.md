# Loading the tree on demand

This is a design. Nothing here is built, and its figures are computed.

**The problem.** A start reads a whole lap of checkpoints and hashes the tree again: 4 to 5 s at 500 GB, and about 20 at 2 TB, against a goal of 2.

**Why the files of today cannot serve.** Records name nodes by the order in which they were made, and a bucket's state is spread over a slice and any number of later amendments. Nothing can be read without reading all.

## The design

1. **A region is the subtree under a node of the second tier,** at depth 16. At 2 TB there are 65,536, each of about 1,300 buckets and 130 KB.
2. **Slices go by region,** with places for names. A region's image is one sealed piece, and the file's index gives its offset and its root.
3. **Amendments are grouped by region,** under the same index. A lap of 128 files would make a region 128 reads, so each eighth checkpoint merges the amendments of the seven before. That makes it 23 at most, for twice their bytes.
4. **A start reads only the indexes,** and hashes the 65,536 roots. It replays nothing yet, but sorts the log's tail by region, and takes the tiers' hashes from it.
5. **A region is loaded by whoever first needs it,** as a page is: its pieces must give its root, and then its part of the tail is replayed. A background thread loads the rest in file order.

## What it would and would not give

Serving would begin after about 0.5 s at any size. But a block of 150 transfers touches 230 regions, which is 30 MB and up to 5,000 reads, and 15,000 transfers a second touch nearly all regions within ten seconds.
So commits would run at a fifth of the brief's rate until most of the 9 GB had been read, which takes 5 s at 2 GB/s however it is ordered. Reads and votes would come back at once, and the full rate only a little sooner than with a faster whole load.

Smaller regions at depth 22 would cure that: 20 buckets, one read. Their 4 million roots are 130 MB, or 0.2 s. That is the size to build, and it needs the amendments of a region in one place, which makes the checkpoint a tree of pages itself.

**What makes it large.** Pages are sealed with their node's id, so ids must be stored in the images, and stay dense. Cleaning needs each file's live bytes, which a start now counts from all the nodes, so the checkpoint must keep them.
And every walk of the tree, of which there are a dozen, must be able to meet a node that is not there and drop its locks.
