# Where a transfer's processor time goes

## The problem

The cached case ran at 388,000 tx/s in blocks of 2,000 with 13 of 16 cores busy, and blocks of 150
took 2.5 cores at 15,000 tx/s. Timing each stage, and `perf`, showed three kinds of cost: what each
block pays however small it is, threads waiting for each other, and plain waste in the loops.

"Local" figures are single runs of 3 s on 16 cores of a machine whose other cores were busy. The same
build varied by 30% and more from hour to hour, so only neighbouring runs compare.

## Runs of blocks (measured, kept)

Every block was a fork and join over the 16 shards, then 22 syncs, a certificate and a marker. Blocks
that are executed while others are being prepared now go on together. Each shard takes the whole run
by itself, and the run is staged at once, so group commit follows with no timer. An idle node still
takes each block alone.

Runs form only if execution can get ahead, so its reads moved to the prefetch threads. They may be
many versions stale, and the executor lays the writes of those versions over them.

| Local, tx/s | Blocks of 2,000 | Blocks of 20,000 |
|---|---|---|
| Before | 308,000 (562,000 in a calmer minute) | 999,000 |
| Runs | 521,000 (759,000 and 795,000) | 1,216,000 |

A run held 2.6 blocks of 2,000 on average. Delaying each round of syncs by a fixed time was only
reasoned about: it would cost an idle node latency, and leave the fork and join.

## No barrier between runs (measured, kept)

A shard took 6.9 ms of a block of 20,000, and the join came after 12.8 ms. I guessed that shards were
waiting for a free worker, but 24 and 32 workers gave 1,163,000 and 1,237,000 tx/s against 1,276,000.
So now the first shard to finish lets a second thread start the next run, and each shard takes its
runs in order.

| Local | tx/s | Cores busy | p50 |
|---|---|---|---|
| Blocks of 20,000, 4 in flight, barrier | 1,176,000 | 11.8 | 64 ms |
| The same, no barrier | 1,306,000 | 12.8 | 59 ms |
| 8 in flight, no barrier | 1,421,000 | 14.1 | 108 ms |
| Blocks of 2,000, 12 in flight, barrier | 608,000 | 10.7 | 36 ms |
| The same, no barrier | 630,000 | 11.2 | 36 ms |
| 24 in flight, no barrier | 799,000 | 12.7 | 55 ms |

So the benchmark's own window had become a limit, and it is now twice as wide where memory allows.
That part of the gain is bought with latency. It is still under what a stub allows.

## What the compiler did (measured, kept)

These showed only in the annotated assembly of g++ 12. Shares are of all processor time, blocks of 2,000.

| Found | Before | After |
|---|---|---|
| `std::ranges::copy` of a bucket's characters was a loop over bytes | 6.8% | 1.4%, and 1% more in `memmove` |
| Calls of a function that only prefetches were dropped as having no effect | 7.3% | 1.7% |
| Each decoded entry was cleared with `rep stos` | 3.4% | 2.0% |

The planner's futures were copied as two overlapping words, which stalls. They are now two whole
words, and edits are filled in where they lie. Hashing is now the largest item, at about a fifth.

## Certificates (measured, dropped)

Checking 81 signatures with libsodium was 23% of the time in blocks of 150. Validators' keys never
change, so commit 4d27d2a kept 7.5 KiB of multiples for each, and needed 32 doublings for a signature
and not 253. It took 15 to 29 µs where libsodium took 48 to 77 in the same runs, left every refusal
to libsodium, and brought the share down to about 8%.

It was taken out again. It was 250 lines of our own curve arithmetic in the code that decides which
certificates count, and we would sooner have a well-kept library there. That costs about 0.35 of a
core in blocks of 150. Under backlog it costs little, since a run needs one certificate. The tables have since
[come back on a library's arithmetic](commit-path.md#certificates-kept).

The benchmark's own signing for 80 absent validators was another 8%. They now reuse a nonce, which
makes valid signatures for one hash each. That changes what the benchmark costs, and not the node.

## The 22 syncs (measured, unchanged)

They are a fifth of the time in blocks of 150. A probe wrote and synced 4 KiB to each of 22 files, on
ext4 without a journal. Two runs each, for one round:

| Way | Time | Processor | Requests to the device |
|---|---|---|---|
| **22 threads, appending** | 1.5 to 1.9 ms | 3.3 to 4.0 ms | 70 |
| 8 threads | 2.2 ms | 3.0 to 3.3 ms | 78 |
| 3 threads | 2.9 ms | 1.9 to 2.4 ms | 81 |
| One io_uring submission of linked writes and syncs | 2.4 ms | 4.2 to 4.6 ms | 78 |
| 22 threads, `fallocate` 128 KiB ahead | 1.5 to 1.7 ms | 3.1 to 3.7 ms | 70 |
| 22 threads, zeros written 128 KiB ahead | 1.0 to 1.1 ms | 2.1 to 2.6 ms | 47 |
| io_uring with `RWF_DSYNC`, over zeros written beforehand and not counted | 1.3 to 1.6 ms | 0.3 to 0.4 ms | 48 |

I expected io_uring to save the wake-ups, but it was the worst way to append, presumably because a
write that extends a file goes to a kernel thread anyway. `fallocate` seemed to save a third of the
requests in new files, and saved none in files of 24 MiB. In the node, 8 or 4 writers saved at most
0.15 of a core and added 1 to 2 ms.

Only the last row looked like a large gain. Most of it went once the whole machine's processor time
was counted: see [the cost of a small commit](small-commits.md).

## The allocator (measured, unchanged)

jemalloc is 5% of the time. A larger thread cache gave 752,000 and 835,000 tx/s, and never returning
pages 704,000 and 882,000 with 330 MB more memory, against 775,000 and 790,000.

## What it came to

On an otherwise idle machine, 16 cores, three runs in turn with release 0.1.0. Every run is shown.
The newer builds also hold the packed pages and cache. Each table is from a different machine.

At 18d8ce8, with the signature tables, a barrier between runs and the narrower window:

| Run | 0.1.0 | 18d8ce8 |
|---|---|---|
| Cached, blocks of 2,000, 6 s, thousand tx/s | 327, 393, 369 | 465, 489, 475 |
| Cached, blocks of 20,000, 8 s | 763, 827, 798 | 822, 825, 840 |
| Large, blocks of 150, 10 s, cores | 3.07, 2.78, 2.93 | 2.37, 2.47, 2.18 |
| The same, p99 in ms | 30, 27, 27 | 28, 28, 25 |

At a5a7af2, with libsodium, no barrier and the wider window, which 0.1.0 does not have:

| Run | 0.1.0 | a5a7af2 |
|---|---|---|
| Cached, blocks of 2,000, 6 s, thousand tx/s | 409, 429, 363 | 594, 502, 614 |
| The same, p99 in ms | 71, 68, 92 | 111, 148, 103 |
| Cached, blocks of 20,000, 30 s | 802, 803, 698 | 1,044, 955, 1,127 |
| The same, p99 in ms | 127, 126, 165 | 199, 212, 181 |
| Large, blocks of 150, 8 s, cores | 2.66, 2.65, 2.67 | 2.78, 2.76, 2.84 |
| The same, p99 in ms | 28, 27, 28 | 30, 31, 29 |

The host kept the processors waiting most in the second run of a5a7af2 and the third of 0.1.0.

Blocks of 150 miss both goals, and are a little worse than in 0.1.0, although the benchmark itself now
signs more cheaply. That was not traced. Packing and unpacking buckets is new work there, and at
that rate no runs form, so nothing repays it.
