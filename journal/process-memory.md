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

## Readers

**Problem.** Only calls were counted, and a batch's bytes only until its handler returned. A stalled
stream held a version's records, a part as a message and the same part encoded: 25 MiB for a 4 MiB
record, and 10 MiB for plain transfers, whose messages are many times their bytes. A statement read 33
values before it looked at their size, and a batch 32. It was live memory, not the allocator.

Peak MiB of one node of four, one run each:

| Load | Bound | Before | After |
|---|---|---|---|
| 60 unread streams of 4 MiB records | 512 | 1,619 | 138 |
| 60 unread streams of transfers | 512 | 712 | 137 |
| 100 proved reads of 4 MiB at once, all answered | 512 | 1,542 | 176 |
| 100 submissions of 4 MiB at once, 99 refused | 192 | 319 | 207 |

`src/rpc/read_room.h` has the design. The options, of which only the chosen one was built:

- **gRPC's `ResourceQuota`** counts its read buffers, not the replies that it is given. It reclaims by
  cancelling calls and connections, and peers share the port.
- **Small flow-control windows** would slow the peers' links too, and gRPC's synchronous server reads
  each request whole anyway. So the last row still passes its bound. Refusing before parsing gave the gain.
- **Reserving the worst case** before each read would let one read run at a time on a small node.
- **Asking the stores for sizes** would save the second read of a call that had to wait, and the limit on
  how many may look at once. It changes the public `Snapshot`, and the ledger stores keep no decoded size.
- **One pool for reads and streams** lets a stalled stream hold up every large read, so there are two.
- **A deadline on every write** would end slow subscribers that harm nobody. A write shows no progress
  until it ends, so a slow reader cannot be told from a dead one, and is cancelled only on demand.

**Cost.** None that shows through the noise. One validator with 200,000 accounts, sharing 8 cores with
its clients on a busy machine, old and new alternately. Reads are `tallyfold load --read-rate` past
saturation beside 5,000 tx/s. Streams catch up on 600,000 transfers.

| | Before | After |
|---|---|---|
| Proved reads in batches of 200, thousands a second | 294, 285, 258 | 313, 278, 305 |
| Single proved reads, thousands a second | 14.0, 12.3, 13.6 | 11.9, 11.9, 14.6 |
| One stream, MB/s | 110, 111, 133 | 86, 151, 144 |
| Eight streams, MB/s | 554, 378, 481 | 448, 369, 442 |

Batches and statements of records now go to the stores a few values at a time, where it was 32, so they
overlap fewer disk reads. That was not measured with a cold cache.
