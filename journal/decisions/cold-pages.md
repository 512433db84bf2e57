# What a cold page costs

**The problem.** Without the sealer, a transfer of the main job took about 45 µs, against a goal of 35 for the whole node. The tree had 25 to 30 of them.

**Method.** `perf` with call graphs, on 25 million accounts of 64 digits in 520 MiB, on a memory disk. That reads 0.55 pages a transfer, as the main job does. The machine had two to five
times as much work as cores, and one build's total moved by a fifth between runs. So each figure is one profile's, and is compared with work in the same profile that did not change.

## The roofline

| For a transfer | Count | At best | µs |
|---|---|---|---|
| SHA-256 blocks to check a page of 48 keys: 48 for values, 96 for leaves, 138 for inner nodes | 152 | 14 ns, in sixteen lanes | 2.1 |
| The same for the new roots, and for keys | About 130 | | 1.8 |
| Cache lines: three searches for each of 1.3 buckets, their siblings and tiers, eviction | About 90 | 11 ns, with every miss overlapped; a lone one takes 360 | 1.0 |
| Copying a page twice, and its checksum | 3.5 KB | | 0.2 |

So the tree's floor is about 5 µs. The counts are computed, and the times of misses are from a loop over 512 MiB of huge pages on that busy machine.
**Hashing was only a quarter of the tree's time.** The allocator and `memmove` had nearly as much, and no other function had 3%.

| µs a transfer | Before | After the changes below, scaled |
|---|---|---|
| Unpacking, checking and admitting pages | 15.4 | 11.7 |
| Applying: rewriting buckets 4, hashing the nodes 3.5, publishing and evicting 4.5, the search 1 | 16.0 | 14.4 |
| The two searches before that | 3.2 | 3.2 |

## Each change

| Change | By itself |
|---|---|
| **A bucket that is thin in the cache lends its hashes, so only the cells with wanted keys are hashed.** They must still give the root, and nothing else of the page is used | Hashing and building fell from 2.77 to 2.20 times the cost of decoding, by a throwaway switch: about 1.4 µs. Two in five cold keys lie in such a bucket |
| Thinning a whole bucket hashes only its hot cells, in the same way | Eviction fell from 3.5 µs to 2.9, in profiles at different sizes of cache |
| The forest keeps its arrays, and leaves go to it by pointer | The work around the lanes fell from 1.7 µs to 0.7 |
| A delta is merged where the page's entries lie | 0.85 µs fell to 0.46 |
| The SHA instructions take batches of under ten, where OpenSSL took those under five | OpenSSL's 0.24 µs in the tree went, and the instructions took most of it. No gain shown |
| Columns of whole bytes are read in place; long varints as one word | Neither is shown. In the cached case the varints took a little longer |

With every account cached, the tree's samples were 2.66 and 2.59 times zstd's, against 2.59 and 2.50 before, in pairs that ran side by side. That is no change that this machine can show.

## Not built

| Option | Why not |
|---|---|
| The hashes of its eight cells in each page | It would spare about 2 µs more. But pages of 1.9 KB would grow by 256 bytes, and no longer lie two to a block of 4 KiB. The disk is the limit, not the processor |
| A table for the second block of each node, which has one byte that varies | 5% of the instructions, for 48 KB of the first cache |
| Remembering the hash of the commonest value | It would pay only because the benchmark opens every account with one balance |
| Hashing a block's pages while its last ones are read | On 16 cores that is 2 of the stage's 22 ms. The rest waits for a full device |
| Buckets of 128 keys | 69 MiB fewer nodes would save 0.009 reads, for twice the hashing and pages over 4 KiB |
| One search for prefetching and reading | Up to 1 µs, and a change to the public interface |

## What stands in the way

The tree still takes five times its floor, in some forty functions of under 1 µs each. Most wait for memory: each shard has about 170 buckets in a block, three threads search for
them in turn, and each finds its own caches cold. One thread for each shard, from the prefetch to the publishing, is the redesign that is left. It cannot be judged on a shared machine.

It would not raise the main rate today. Flat out, [the device is full while a third of the processors are idle](where-the-time-goes.md). Reads are within 2% of a perfect cache of their size, so only more memory lowers them.
