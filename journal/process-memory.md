# Making `--memory` bound a node

**Problem.** The first node under full load reached 203 MiB resident with a bound of 128 MiB.

**The first guess was the allocator, and it was half right.** `bench` with 4 million accounts, a bound
of 256 MiB and 60,000 tx/s for 8 s, two runs each on a busy machine:

| Allocator | Peak resident, MiB | User and system CPU, s |
|---|---|---|
| glibc | 350, 380 | 19.1, 18.0 |
| glibc, 4 arenas | 239, 242 | 21.9, 27.0 |
| jemalloc 5.3 | 325, 341 | 18.3, 20.3 |
| **jemalloc, 4 arenas, 1 s decay, 4 KiB thread cache limit** | **230, 233** | **18.2, 22.0** |
| mimalloc 2.0 | 380, 364 | 16.0, 21.7 |
| tcmalloc (gperftools) | 238, 236 | 18.3, 23.5 |

Blocks and buckets are allocated on one thread and freed on another, and every allocator with an arena
for each thread strands memory. The CPU times differ by less than the noise, except that glibc with few
arenas is slower. jemalloc with four arenas was the smallest, and it has a heap profiler built in
(`MALLOC_CONF=prof:true`). Two arenas, a faster decay and smaller thread caches each changed a node's
peak by 4% or less.

**The rest was live memory.** No allocator kept a 128 MiB node within its bound. The heap profile showed
105 MiB live against an engine budget of 62 MiB, mostly buckets rewritten by blocks that were not yet
committed. Two changes followed:

- Generated clusters size their blocks by memory: one transaction for each 128 KiB.
- A node gives its engine less than `bench` does. It sets aside 48 MiB and a twelfth for serving, and
  160 KiB for each peer. A first try with 32 MiB failed the end-to-end test of the bound, by 3%.

One validator taking 48 clients flat out, with uniform transfers and proved reads for 15 s, one run each:

| Bound | Accounts | Peak resident |
|---|---|---|
| 128 MiB | 3 million | 130 MiB |
| 192 MiB | 3 million | 180 MiB |
| 512 MiB | 8 million | 451 MiB |

**What is not bounded.** Below about 192 MiB a saturated node passes its bound, since the program and one
round of work do not shrink. A block at the 64 MiB limit is held several times over. And gRPC reads a
whole request before the node can refuse it.

## The breaches that were left

Each was traced with the heap profile at the peak. One run each, on a busy machine.

**The first start after a cut.** I expected the replay of dirty buckets, and it was the smaller part.
Of 186 MiB live, 141 were the vote log, whose recovery kept every block since its last trim, and trims
are spaced by the old bound. It now drops the votes that the marker covers as it reads. The replay also
sized its batches by log bytes, and now halves a batch that touches more buckets than fit. Four million
accounts, written with 4 GiB:

| New bound | Peak MiB before, after | Seconds to start before, after |
|---|---|---|
| 96 MiB | 230, 94 | 33, 29 |
| 256 MiB | 331, 199 | 5.5, 10 |
| 512 MiB | 525, 301 | 2.3, 2.7 |

The time is the price of rewriting a bucket for nearly every change. A restart with the same bound took
0.09 s either way. Passing over the log once for each range of hashes would be about three times as
fast, by reasoning, and was not built for something that happens once.

**Catch-up** reached 1,300 to 1,480 MB under a bound of 1 GiB. A transfer holds up to 14 KB until it
commits, where 3 KB was assumed. Smaller batches of history changed nothing. The cause was that a node
commits only at a certificate, and one that lagged kept the oldest 126 and the newest two, so it had to
execute hundreds of versions in one piece. Certificates are now thinned evenly, and a smaller state of
the same kind peaked at 390 MB. A shard also gives up uncommitted versions past a third of its memory,
and reads then go through the log. Restores and older history commit in runs.

**`bench` at 128 MiB.** The tree of 20 million accounts is 60 MiB, and the engine's share is 52, so
this cannot be met and is now refused. 13 million took 126 to 129 MiB. `bench` also reported its
parent's peak if that was higher, since `getrusage` carries it over `exec`.

**Large blocks are still not bounded.** A 64 MiB block is held seven times: as transactions, as write
sets, a copy of each, a frame of each, and the shards' frames. Refusing it would break the documented
limits. Shrinking the cache for blocks of 8,000 transfers at 128 MiB was tried in `bench` and taken
out: the peak stayed at 156 MiB, or 136 with no allocator slack at all.
