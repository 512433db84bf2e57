# Following the large case to the disk's limit

Its verdict on buffers in huge pages is superseded by [a later trial](io-scheduler.md).

## The problem

After [the rebuild of the tree](rebuilt-tree.md), the large case ran at 161,000 transfers a second against a goal of 250,000. Three things were unexplained.
A transfer took 20 µs more on the quiet machines than on the one where the code was profiled. The node got about 100,000 reads a second from a disk that gave `fio` 170,000.
And one run with [the parallel sealer](sealing.md#keeping-up) had a p99 of 1,333 ms.

## Method

Four quiet machines, 16 cores, 100 million accounts of 64 digits in 1 GiB, and sealing on unless said. On the first three, throwaway switches changed between phases of 1.3 to 3 s in one process.
A figure is the median of two to nine phases. Rates drifted by 10 to 15% either way, so a gain in rate of under a tenth is not shown. Processor time is steadier.

## Where the time went

These are the mean ms of a block in each stage, on 1245145.

| Case | Receive | Queue | Read, hash pages | Execute | Prepare | 22 syncs | Certificate | Marker |
|---|---|---|---|---|---|---|---|---|
| Flat out | 1.3 | 68.8 | 50.6 | 2.4 | 5.8 | 11.3 | 3.5 | 7.3 |
| 130,000 a second | 1.5 | 0.4 | 30.3 | 2.2 | 6.6 | 11.0 | 3.8 | 6.7 |
| The same, sealer paused | 1.3 | 0.5 | 24.4 | 1.8 | 6.1 | 8.0 | 2.8 | 5.5 |
| The peak, sealer paused | 0.5 | 0.1 | 5.1 | 0.5 | 2.2 | 2.3 | 2.0 | 2.1 |
| The same, with both changes below, on another machine | 0.4 | 0.1 | 2.8 | 0.4 | 1.6 | 2.0 | 1.6 | 1.1 |

**SHA-256 was 36% of the processor time, where the earlier profile had 16%.** The quiet machines are Zen 3, which has no AVX-512, and every profile had come from a Zen 5.
[The entry on hashing](hashing.md) had named that cost, and nobody had checked which processor gave the figures.

## Each change by itself

| Change | Measured | Kept |
|---|---|---|
| **The SHA instructions, two messages at a time, where there is no AVX-512** | Large: 67 to 48 µs, and 143 to 165 thousand. Cached: 17.2 to 14.0 µs, and 850 to 991 thousand. The peak: 141 to 121 µs | Yes |
| **A small block's pages in tasks of 32, not 96** | At the peak that stage fell from 4.3 to 3.1 ms, for 1.5 µs more. Tasks of 16 gained no more. Large blocks keep 96, since 32 took 55 µs against 48 | Yes |
| Writes copied into huge pages | A throwaway with no bound on memory gave ×1.09 and ×1.03. The real pool of 4 MiB (81985ae), restored, gave 167 against 163 thousand, and cached 994 against 1,005 | No, for the second time |
| Read buffers that are kept, in small or huge pages | 148 and 152 against 151 thousand. With the throwaway above, ×1.14 and ×1.10; with the real pool, ×1.04. They would hold about 25 MiB | No |
| A window of 32 blocks, admission to match, and twice the prefetch | 154 against 151 thousand, at 2.5 times the latency | No |
| 56, 200 or 256 reads in flight, not 128 | ×0.79, ×0.99 and ×1.05 | No |
| Waking for 16 reads at a time; a short time slice for the reading thread; no I/O over 64 KiB | ×0.97, ×1.00 and ×1.02 | No |
| A round of syncs only every 25 or 30 ms | Flat out ×1.07, ×1.05 and ×1.05. At 160,000 a second the p99 rose from 78 to 102 ms | No |
| Space allocated ahead of each log, with its length unchanged | 166 against 167 thousand. At the peak the device got as many writes and flushes as before | No |
| A small block on one thread | 107 to 103 µs at the peak, and the p99 from 17 to 26 ms | No |
| More threads for a small block's lookups and updates | 118 µs against 107, and the same latency | No |
| A third stage in the benchmark, again | Cached 974 against 994 thousand, with 14 of 16 cores busy | No |

## Together

The two builds took turns on the fourth machine, in a control group, and every run is shown.

| | 1245145 | With both changes |
|---|---|---|
| Flat out, thousands a second | 170, 156, 152 | 169, 176, 154 |
| Processor time, µs | 61, 64, 63 | 45, 47, 45 |
| p99 at 160,000 a second, ms | 133, 86, 669 | 96, 213, 69 |

The processor time fell by over a quarter. The rates and latencies overlap, and 160,000 is on the edge for both.

## The disk is the limit

I guessed that the window starved the reads. It does not: flat out, the reading thread had no batch for 2% of the time, and a full queue for the rest. It used half a core.
The yardstick was wrong. These are thousands of reads a second by `fio`, between the runs above:

| Reads of | Three rounds |
|---|---|
| Its own file of 2 GiB | 135, 169, 162 |
| The same, beside 22 files that append and sync 170 MB a second in all, as the node does | 113, 128, 122 |
| The node's own large files, with no writes | 137, 115, 119 |

Writes take about a quarter. So did reading the node's files, in two rounds of three, and I did not find out why. Together that leaves 87,000 to 114,000, and the node got 91,000 to 104,000.
So 250,000 transfers on this disk need 0.4 reads each. By Zipf's law that is about three million hot keys, or 1 GB at 330 bytes each.

## Sealing

| Load | With the sealer | With it paused |
|---|---|---|
| Flat out, before and after the changes, thousands a second | 151 and 165 | 162 and 170 |
| 130,000 a second, before them, p99 in ms | 82 | 71 |
| The peak, while it works off a backlog | p99 22 ms, 3.8 cores | p99 17 ms, 1.6 cores |

**It costs so little flat out because it falls behind.** It sealed about 20 versions a second, which is 40,000 transfers, and 27 when it never rested. At 60,000 a second it had sealed 571 of 750 versions after 25 s.
So there is no figure for the main number with a sealer that keeps up. The likely causes are that its reads wait behind a full queue, and that it stops sealing to merge.

The run that had a p99 of 1,333 ms was repeated once on a quiet machine, for 80 s. Its p99 was 14.5 ms and its slowest block took 23 ms, on 1.6 cores, while 6,468 of 8,000 versions were sealed.
No block of the three final runs at the peak took over 28 ms either. The stall did not come back, so it was probably that machine's, which had four times as much work as cores. That is not proved.

## Uniform traffic against the draft

The draft of 0.3.2 was published at 51,500 uniform transfers a second, and this release at 38,300. These are single runs of 12 s on young large states, on a busy machine's tmpfs, so only the counts can be compared.

| | Reads | Bytes written | Processor µs |
|---|---|---|---|
| The draft, with 137 MiB more than a validator has | 1.92 | 1,092 | 100 |
| The draft's next run, with a validator's share | 2.02 | 1,390 | 161 |
| This release, both runs | 1.90, 1.91 | 917, 962 | 68, 69 |

So a transfer costs no more than it did. I guessed that the scan for hot keys added reads after only 4 s of warm-up, but that gave 1.99 against 1.97 after 60 s.
The two published runs were on different disks, of 140,000 to 188,000 and 135,000 to 169,000 reads a second, and only the later had a sealer. Those are the likely causes. It takes both builds on one quiet disk to prove it.

## What is left

- Hashing is now 17% of the large case, the kernel 18%, zstd 8% and the allocator 5%. No other function of ours is above 2%.
- A transfer at the peak takes 107 µs, of which the 22 writers take 25. The goal of 1.3 cores allows 87.
- Uniform traffic needs over two reads a transfer, so this disk allows about 50,000.
