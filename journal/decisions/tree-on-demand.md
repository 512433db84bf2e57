# Loading the tree on demand

**The problem.** A start, and so a rollback after a failed write, read a whole lap of checkpoints and every index of the base, and hashed the tree again.
With nothing to replay, a node of 602 GB took 4.3 s on four cores. At 2 TB that is 4.7 GB of nodes when the state is young, up to 15 GB once its deltas are full, and 2 GB of indexes. The goal is 2 s.

## The roofline

We took a disk of 2 GB/s and 150,000 reads a second, and 16 cores. The replay alone is 110,000 pages, or 0.7 s. A whole load adds 3.3 s for a young state and 8 for an old one, however fast its code.
So no faster loop can meet the goal: most of the tree must stay unread.

## The options

All but the last are computed.

| Option | Verdict |
|---|---|
| A faster whole load | Bound by the disk, as above |
| Keep the tree in shared memory | A kill can leave it half changed, and a power cut loses it |
| Keep the tree after a failed write | It does nothing for a kill, and an error may mean that a file which memory relies on has gone |
| Page the array of nodes by id | In a state that grew by inserts, each of a path's lowest six nodes is a read of its own |
| Regions at depth 16, with their amendments merged every eighth checkpoint | This entry's first design. A block touches 30 MB, so the full rate would come hardly sooner |
| Regions at depth 22, each written again when it changes | 1 to 3 KB for a change that now takes 120 bytes |
| The same, with a chain of patches | Three dependent reads a region, which makes the replay 3 s |
| **Regions at depth 22, with only the slices left unread** | Chosen |

## The design

The first design held that a region's amendments must lie in one place. They need not. **The changes of a lap do not grow with the state**: there are 128 checkpoints, each bounded by the replay's budget. Only the slices grow.
So a start reads all the changes as before, by node id, and a slice keeps each subtree under depth 22 as a sealed image in a second file.

- **Records are applied newest first,** and an older one only fills what is missing. An image is then just the oldest record of its nodes, and no node needs a file number. Outdated records are skipped, at any size.
- **A region's root is a tier node,** which every change already writes for its chain. It now has its hash too. An image must give that hash before anything walks into it.
- **Whatever finds a bucket by key loads its region first,** before it takes a lock. So no walk had to learn to stop halfway. Seven calls now return an error.
- **The checkpoint says how much of each file of pages is live,** so checkpoints and cleaning go on while regions are absent.
- **Regions begin at six nodes each,** or about 750 million keys. Below that the files are as they were, and so is the main job.
- **An index of the base** over 32 KiB is read when it is first needed. Its format is unchanged.

The warmer then reads the rest, so the tree is soon all in memory, and damage to an image can again be mended from it.

## What each change gave

`state_benchmark --keys 116000000 --bucket-keys 2` has the tree of 2 TB, with 84 million buckets, in 11 GB of files. The checkpoints and five shards were on a real disk, and the other shards in memory.
The machine was shared, at a load average of 45 to 140 on 32 cores, so trust the bytes, and then the processor time.

| A start | Read, GB | Reads | Processor, s |
|---|---|---|---|
| Just loaded, and then all its regions, which every start used to read | 4.70 | 28,000 | 34.7 |
| Just loaded | 0.21 | 2,200 | 3.9 |
| After 18 million uniform updates, with a whole lap of changes | 3.29 | 118,000 | 13.3, 12.3 |
| The same, with each step's cache misses side by side | 3.29 | 118,000 | 12.3, 10.8 |
| After 10 million more, with checkpoints twice as often | 2.05 to 2.17 | 75,000 | 13.3, 13.3 |
| The same, with the records' bytes fetched ahead | 2.17 | 74,000 | 12.4, 12.8 |

Seven starts of the last two rows took 1.6 to 2.2 s when they could use all the cores, and 3.1 to 3.7 s on four, or on 16 busy ones. The roofline for those bytes and reads is 1.4 s.
At 602 GB the base's indexes are 0.5 GB, of which a start now reads a sector or two for each file. We did not time that by itself.

**A replayed bucket now costs two reads,** so it counts twice against the replay's budget. That halves the lap's changes too.
It is the price of the design: at this size the state writes 740 bytes a uniform update, where it wrote 500, and took 3 to 16 us more than 40 to 48, in four short runs that took turns beside the warmer.
The hashes of regions' roots are about 30 of those 500. The processor time of a start did not fall with it, and we do not know why. Deltas were longer by then.

## What is left

- **The rate comes back later than the first answer.** The other regions take 31 s of processor time, and were in after 11 s. Meanwhile blocks of 300 updates ran at 13,000 to 47,000 updates a second, where 15,000 transfers are 30,000.
  The slow spells were those in which the loader held the locks for 512 regions on end. It now reads between every 32, which has not been timed. Its hashing could leave the locks altogether.
- A quarter of a start is stalls behind stores to new memory, while it applies amendments. Half of those are older than their region's image, and could be skipped if files listed them in the order of the sweep.
- **A bad sector in an image that memory never had costs a rebuild of the shard,** as one in any checkpoint does at a start. At 602 GB that stopped commits for seven minutes, on about one core, and ended at the follower's root. Parity would cure both.
- The first start after an upgrade reads the old files whole. The first lap with regions takes 32 checkpoints.
- Ids still cannot be compacted, so the tree's memory still [waits for a start](mass-delete.md) after a mass delete.

## Wrong guesses

- **The old lap would go by the usual rule.** Slices with regions take nodes in another order, so the old files must stay for a whole new lap. The first rule then kept them for ever, and the small test's limit on files was too loose to see it. The run at 602 GB did.
- **Slices could go by ranges of ids.** In a state that grew, the regions' roots have the lowest ids, so a twentieth of the slices would have held all. A slice takes its share of the upper nodes instead.
