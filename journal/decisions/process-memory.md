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
round of work do not shrink. A block at the 64 MiB limit is held several times over. And gRPC read a
whole request before the node could refuse it, which the last section takes up.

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

`src/rpc/memory/read_room.h` has the design. The options, of which only the chosen one was built:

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

Batches and statements of records then went to the stores a few values at a time, where it had been 32, so they
overlapped fewer disk reads. I left that unmeasured at first, and it was a real loss. A bucket holds the size of each
value, so a batch now asks for the sizes after all, which also reads its pages together. Only a key that has changed
since the version counts as 4 MiB. Statements are still read in small lots.

Median ms of a cold batch of random 512-byte records, of 4 million in 512 MiB, from the Python client. Each build
ran in turn with 0.2.0:

| Keys | 0.2.0 | Two at a time | 0.2.0 again | Sized first |
|---|---|---|---|---|
| 32 | 8.7, 10.1, 8.1 | 14.0, 19.9, 11.9 | 7.0, 8.5, 8.1 | 7.9, 8.5, 8.4 |
| 1,000 | 182, 219, 175 | 365, 289, 290 | 174, 198, 190 | 110, 127, 119 |

My first test of that sent 30 batches of seven proved 4 MiB values, and expected a 256 MiB node to stay within its bound. It
reached 304 to 336 MiB, and 311 to 342 before the change. Each such reply is larger than its part, so the manual
gives the figure, and the test asks for three values.

## Requests on their way in

**Problem.** gRPC held each request whole before the node saw who sent it. Its limit of 257 MiB was no
help, since gRPC 1.51 checks it only once it has the whole message.

Peak MiB of one validator with a bound of 192 MiB, on four cores of a busy machine. Each Python client had
a connection of its own over loopback, and 500 idle connections take 45 MiB. One run before, three after:

| At once | Before | After |
|---|---|---|
| 100 submissions of 4 MiB | 369 | 113 to 117 |
| 500 submissions of 4 MiB | 1,608 | 153 to 168 |
| The same with no certificate | 2,065 | 142 to 176 |
| 30 submissions of 60 MiB | 1,470 | 480 to 482 |
| One such submission, whose block is most of that | 665 | 570 to 582 |
| 30 of them with no certificate | 785 | 51 to 56 |
| 30 reads of a 60 MiB name | 1,571 | 103 to 105 |
| One read of a 1,000 MiB name | 1,322 | 91 to 92 |
| 30 legal batches of 39 MiB | 1,570 | 187 to 196 |
| One batch of 4 million short keys | 390 | 88 |

[The front door](front-door.md) has since replaced this design. These were only reasoned
about, from gRPC's source:

- **Starting a read only when there is room** was the first idea. But an unread stream may send 4 MiB as
  soon as gRPC has probed its connection once, so waiting calls are not free. And a read shows neither size
  nor progress, so each would have to reserve the worst case, and one stalled client would stop the rest.
- **No probing, and small windows,** would make waiting cheap. The connection's window then stays at 64 KiB
  plus what pending reads ask for, up to 1 MiB, so a larger block would cost a peer another round trip.
- **A second server for peers** needs them told apart before TLS, which 0.2.0's peers do not allow.
- **`ResourceQuota`** cancels a stream at random, a peer's link included.

So reads start at once, and the kernel's count of each connection's bytes stands for their size. That
alone was not enough. These steps followed, in order, with one to three runs each:

| Step | 100 submissions | 500 submissions | 30 oversized reads |
|---|---|---|---|
| Blocking handlers, and a thread that measures and refuses | 220 to 241 | | 275 to 303 |
| Counting what came before the first reading, and purging the allocator after refusals | 153 to 217 | | 162 to 207 |
| Read buffers of 64 KiB, where a connection kept several MiB | 130 to 139 | 257 to 604 | 102 to 106 |
| The same on four cores, not twelve | 203 to 331 | 616 to 1,361 | 104 to 105 |
| The same without the purge | 288 to 297 | 335 to 892 | 186 to 254 |
| With the purge, and refusing newcomers while refused calls linger (taken out) | 181 to 191 | 437 to 884 | |
| **Two loops in place of blocking handlers** | **111 to 119** | **152 to 167** | **108** |

I first blamed the watcher's delays. But 500 strangers, refused on their headers, still took 430 to 500 MiB.
A thread that waits in gRPC reads sockets for everyone, so each call that it found added a reader, and
over a hundred competed with the threads that would have freed the memory.

The bound is still by reaction, and so depends on how fast the node reads. Server reflection is gRPC's own
service, and is not covered. Links between distant sites were not measured, and their windows are as before.

**Cost.** A call now changes threads twice. One validator with 200,000 accounts on eight cores and
`tallyfold load` on four, old and new alternately, for 4 s each. The machine was much busier in the last
three rounds than in the first two:

| | Before | After |
|---|---|---|
| Flat out, thousands of tx/s | 1,392, 1,463; 679, 613, 737 | 1,405, 1,451; 714, 790, 641 |
| 96 clients with one transfer a request, thousands a second | 12.1, 12.0; 5.6, 5.8, 6.4 | 12.3, 12.1; 5.9, 6.2, 5.9 |
| Median ms at 15,000 tx/s | 3.7, 3.8; 14.7, 13.1, 13.5 | 3.9, 4.2; 15.6, 14.1, 15.8 |
| Processor seconds for that | 3.4, 3.4; 6.8, 6.2, 6.7 | 3.6, 3.9; 6.9, 6.7, 7.0 |
| Single proved reads, thousands a second | 39.6, 34.8; 16.5, 13.2, 11.5 | 44.6, 33.9; 12.3, 22.1, 14.3 |
| Median ms of a read, at 1,000 a second | 0.44, 0.46; 1.1, 1.3, 1.4 | 0.45, 0.65; 1.3, 1.3, 1.2 |

So the rates are level, and a submission's median is about a tenth higher. Overload now costs less:

| | Before | After |
|---|---|---|
| 200 clients of 5,000 transfers on a 192 MiB node, thousands of tx/s | 86, 99, 109 | 211, 254, 259 |
| 99th percentile ms at 15,000 tx/s on four validators, beside 20 clients sending 60 MiB reads | 1,129, 2,214, 2,279 | 286, 241, 195 |
| Seconds for a backup of 66 MiB | 0.66, 0.74, 0.62 | 0.78, 0.69, 0.66 |

On a quiet machine, four validators on 16 cores, with 0.2.0 and 54f5afc in turn:

| | 0.2.0 | 54f5afc |
|---|---|---|
| Flat out, thousands of tx/s | 224, 260, 251 | 267, 258, 221 |
| Median ms at 15,000 tx/s | 18.9, 17.3, 20.6 | 17.9, 17.8, 21.0 |
| A validator's cores, with 100,000 proved reads a second beside that | 1.56, 1.54, 1.50 | 1.64, 1.62, 1.66 |
| Its commit p99 then, in ms | 18, 18, 22 | 22, 22, 22 |
| Single fresh, proved reads from 64 clients, thousands a second | 10.0, 10.1, 9.5 | 10.3, 10.7, 10.2 |

So reads cost about 6% more processor time than in 0.2.0, and the rest is level. 0.2.0 had reached 402,000 on another machine.

**Three ways to starve a legal request** were then found by a model that had written none of this, with clients behind a slow proxy:

| Case | Cause | Now |
|---|---|---|
| Three threads of one Python client, each with a 39 MiB batch, at 12 MiB/s: only `overloaded` for 60 s. 0.2.0 took 12 s | The one outside the part was charged with its neighbours' retries, and ended | It is ended only if the process has grown by as much too. All three take 21 s |
| A legal batch was `invalid` beside denied submissions | Those never came to the reception, so it seemed to be alone | They count as company |
| A 36 MiB submission beside 2,000 tx/s was refused 72 times out of 72, as in 0.2.0 | Both queues let a large one in only when they were empty | One large one has a place of its own. It got in at the first try |

For the first I thought of crediting each refused neighbour's bytes, but a refused request's size is never known. My first fix, at
442109d, multiplied the limit by the most requests seen on the connection at once. That was wrong: the next check sent one batch of
1,000 MiB beside 30 small reads, with no certificate, and a 256 MiB node reached 1,300 MiB. The process's own growth is the one
figure that neighbours cannot inflate, since what is refused is freed. The same case now peaks at 108 MiB.
