# The fixed cost of a small commit

## The problem

A block of 150 transfers writes and syncs 25 files, nearly all of them one page. That cost was blamed
for 2-core validators that are nearly always busy, for the missed goal of 20 ms on 2 cores, and for the
disk's limit with 300 nodes on one machine. [Earlier probes](processor-time.md#the-22-syncs-measured-unchanged)
pointed to zeros written ahead of each log, and to one io_uring submission for a round.

All timings are from otherwise idle virtual machines with 32 cores of an AMD EPYC. Their ext4 has no
journal, and their disk has a write cache and no FUA. "Journal" is ext4 with its default journal, on a
direct loop device over that disk.

## A probe

One round of 4 KiB to each of 22 files, on two cores. Medians of three runs, of 400 rounds without the
journal and 256 with it. Processor time is the whole machine's. Zeros are counted.

| Way | Round, ms | Processor, ms | Flushes | Journal: round | Processor | Flushes |
|---|---|---|---|---|---|---|
| 6 threads, appending | 2.5 | 3.2 | 14 | 5.7 | 6.2 | 15 |
| **22 threads, appending** | 1.3 | 2.5 | 5 | 2.5 | 3.6 | 4 |
| 6 threads, 256 KiB of zeros ahead | 1.9 | 2.3 | 13 | 2.4 | 3.2 | 11 |
| 22 threads, 64 KiB of zeros ahead | 1.0 | 1.7 | 3 | 1.0 | 1.8 | 2 |
| io_uring with `RWF_DSYNC`, 256 KiB of zeros | 1.4 | 1.4 | 12 | 1.0 | 1.1 | 2 |
| io_uring writes, then io_uring syncs, the same zeros | 1.3 | 1.9 | 6 | 1.0 | 1.3 | 3 |
| io_uring writes, then 22 syncs in turn, the same zeros | 4.7 | 2.8 | 22 | 3.3 | 2.7 | 22 |

Two guesses were wrong. Fewer writers were thought to spare a small node's processor, but each turn
pays for its own flush and journal commit. And the earlier 0.3 ms for io_uring was only the process's
share: the rest is spent outside it. What io_uring saves over threads, 0.3 to 0.7 ms of a block's 13,
did not justify a batched write in the public disk interface and its fault model.

## A writer for each store on two cores (measured, kept)

A node with one or two threads had six writers. Now it has 22, unless its engine also has 512 MiB or
less. [The figures](performance-of-earlier-releases.md#two-cores) are from five runs in turn with 014f966, which gave:

| 014f966, median (worst) | p50, ms | p99, ms | Cores | Flushes in a run, then and now |
|---|---|---|---|---|
| Blocks of 150 | 13.4 (21.8) | 41 (50) | 1.40 (1.56) | 14,100 and 7,500 |
| Blocks of 350 | 14.5 (15.8) | 23 (25) | 0.79 (0.88) | 5,600 and 3,500 |
| Journal, blocks of 150 | 21.6 (22.6) | 38 (43) | 1.36 (1.48) | 18,400 and 8,200 |
| Journal, blocks of 350 | 17.9 (18.4) | 29 (32) | 0.80 (0.84) | 8,700 and 3,800 |

With the journal, every new run's p50 is below every old one's, and so is the p99 in blocks of 350.
The other latencies overlap, and the process uses as much processor as before. Flat out in blocks of
2,000 it went from 153,000 (144,000) to 152,000 (131,000) tx/s. The 16 threads take about 2 MiB.

The first try looked only at threads. But `cluster up` gives each of 300 nodes two, so it would have
added 4,800 threads to that machine. It also changed the timing of the simulation, whose nodes have two
threads and 8 MiB. 300 seeds passed, but two tests of the stub's pacing missed their bounds:
`WhenCommitsAreSlowFewBlocksAreUnderWay` had 5 blocks under way for 4, and
`OnASlowNetworkTheStubDoesNotKeepSendingBlocksThatAreOnTheirWay` sent 19 reminders for 18.

### Why those two tests missed

Pacing is no worse with 22 writers. Six exceed the same bounds, under other seeds or in other seconds. The figures are
from seeds 1 to 12, in simulated time.

The first adds 250 ms to each sync, so six writers take a second over a round and 22 take a quarter.
The stub cuts blocks only during the oldest one's first second, a sixth of a commit's time apart. Quicker
commits thus mean more blocks under way, whatever makes them quicker.

| Writers | Added to a sync, ms | Most blocks under way | Blocks in 15 s | A client's mean wait, s |
|---|---|---|---|---|
| 6 | 250 | 4 in six seeds, 5 in six | 16 to 19 | 2.8 to 4.6 |
| 22 | 250 | 5 | 29 to 38 | 1.6 to 2.1 |
| 22 | 450 | 2 or 4 | 16 or 17 | 2.2 to 5.3 |
| 6 | 62 | 9 or 10 | 136 to 141 | 0.6 to 0.7 |

The second sits on an edge. A leaf's vote takes three hops of 350 ms. The stub's patience is 50 ms more than the
usual time to certify, which it caps at a second: 1,050 ms too. The disk's millisecond or so decides whether a
review falls between the two, and then the 15 leaves are reminded. Reminders in the test's last 4 s:

| Hop, ms | 6 writers | 22 writers |
|---|---|---|
| 330, 345 and 349 (three seeds) | 0 | 0 |
| 350 | 0 to 16 | 15 to 38 |
| 350, in the 4 s before | 15 to 45 | 0 to 15 |
| 350, in the 4 s after | 14 to 30 | 0 or 1 |
| 355 (three seeds) | 105 | 105 |
| 400 (three seeds) | 105 | 105 |

So the writers only shift which seconds the reminders fall in. The cap is the cause: with three seconds in its
place, hops of 350, 400 and 600 ms drew no reminder after the first 4 s, in two seeds each.

A quarter of the random simulation's seeds now give each store a writer, which none did before.

## Zeros ahead of each log (built at 95fc48c, measured, dropped)

An append of up to 32 KiB that grew its file was followed by zeros for 16 more like it, and never by more
than had been appended since the last cut. A clean stop trimmed them, and recovery did not count them
as uncommitted bytes. The format did not change. Three runs each, and every run is shown:

| | Appending | Zeros ahead |
|---|---|---|
| Large, blocks of 150, 16 cores: p99, ms | 26, 26, 27 | 29, 27, 30 |
| The same: cores | 2.47, 2.56, 2.56 | 2.70, 2.49, 2.81 |
| The same: thousand write requests to the device | 155, 149, 150 | 113, 117, 110 |
| The same: bytes written for a transfer | 1,205, 1,212, 1,202 | 1,843, 1,839, 1,839 |
| Two cores, 22 writers, journal, blocks of 150: p50, ms | 18.4, 10.1, 13.1 | 17.6, 12.1, 9.1 |
| The same in blocks of 350 | 15.1, 14.8, 14.1 | 14.9, 14.0, 14.3 |
| 40 nodes on one disk, 15 blocks of 220 a second each: mean p50, ms | 30, 31, 121 | 27, 26, 27 |
| The same: mean p99 | 56, 52, 202 | 72, 62, 67 |
| The same with the journal, which is overloaded: mean p50 | 228, 189, 233 | 190, 111, 179 |
| Cached, blocks of 2,000, flat out: thousand tx/s | 613, 628, 620 | 616, 668, 610 |
| The same: bytes written for a transfer | 300, 301, 300 | 373, 372, 372 |

The host kept the processors waiting in the first and third runs of the two-core and 40-node rows. A
limit of 8 KiB in place of 32 gave much the same in those rows.

So zeros help where many nodes share a disk that is short of requests, and not measurably on a node
with its own. They cost 50 to 85% more bytes in small blocks. They also blur a full disk: the node took
blocks again after its recovery had cut the zeros, and `FullDisk.StopsCommitsAndNotRecoveryOrReads`
failed. And a recent copy of a running store looks damaged where it was only behind.

## What is left

In a profile of blocks of 150 on 16 cores, with 30 million accounts in 384 MiB, the writers' time in the
kernel is 15% of the process's, and libsodium's is 24%. Free syncs would leave 2.1 of the large case's
2.5 cores, so no change to the log alone meets that goal.
