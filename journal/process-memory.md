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
