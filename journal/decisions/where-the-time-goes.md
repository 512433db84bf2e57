# Where the time goes on one node

**The question.** What stands between the main job and the hardware's limit? This table comes before the choice of what to speed up, and is made again after each large change.
[A network of 120](where-the-time-goes-in-a-network.md) has its own.

**Method.** `bench/long_run.py`, on 16 cores of a virtual AMD EPYC that ran nothing else, and its virtual disk. 100 million accounts of 64 digits in 1 GiB, Zipf, blocks of 2,000,
keeping 10,000 versions. Runs of 90 s at 100,000 a second took turns with runs of 50 s flat out, three of each, on one state that had had 138 million transfers at first and 205 million at the end.
Each follows a start and 20 s flat out. Cells give the median run, with the worst in brackets. The shares come from the kernel's own counts for each processor, thread and device.

**The limit** is the lower of two rates. The disk's is its own rate of random reads, timed on the node's page files after each run, over the page reads that a transfer needs: it supposes that nothing else uses the disk.
The processors' is 16 cores over the time that a transfer takes now, so it rises as work is removed. A block's least time is its 1,040 reads at the disk's rate (6 ms), its commit's 80 ms of processor time spread over 16 cores (5 ms),
and four syncs in series at about 1 ms each.

## Before the sealer's pipeline: e236115c

| | Offered 100,000 | Flat out |
|---|---|---|
| Transfers a second | 99,960 | 164,300 (158,800) |
| The disk's limit, at 0.52 reads a transfer | 332,000 | 328,000 |
| The processors' limit | 185,000 at 86 µs | 251,000 at 64 µs |
| Versions unsealed, first and last | 2,133 to 117: it was clearing a backlog | 859 to 1,882: **falling behind, so this rate does not count** |
| A typical block, against a least time of 15 ms | 44 ms | 140 ms |
| The slowest 1%, and the worst block | 171 (285) and 250 (391) ms | 290 (341) and 399 (461) ms |
| Typical: queue, read and hash, execute, 22 syncs, certificate, marker | 3, **22**, 6, 7, 3, 3 ms | 61, **47**, 8, 11, 5, 9 ms |
| The slowest fiftieth, likewise | 39, **82**, 13, 21, 5, 14 ms | 127, **89**, **48**, 15, 7, 15 ms |
| Processors computing, in the kernel, idle, withheld | 48, 6, 46, 0% | 56, 9, 35, 0% |
| Cores: the commit's workers, the sealer, pruning, checkpoints | 2.7, 3.7, 0.35, 0.24 | 4.7, 2.9, 0.16, 0.41 |
| The log writers: running, and waiting for a processor | 0.24 and 0.73 | 0.45 and 1.74 |
| The device: busy, and requests under way | 79%, 58 | **98%, 115** |
| MB a second read (by commits), and written | 600 (214), 185 | 700 (354), 245 |
| Sending | Nothing: the other validators are stand-ins in the process | The same |

- **The device is full first,** while a third of the processors' time is idle. It gives commits half its own rate, because half of the bytes that it reads, and half of those that it writes, are background work. So the first aim is to give it less to do.
- **The tail is waiting for the device.** Slow blocks spend four times as long on their reads, and the queue grows behind them. The worst also stall in `execute`, for 47 to 135 ms, which a younger state did not show. It began when pruning began to rewrite bases.
- **Chosen from this:** sealing from memory, one read-back, fewer merges, bases rewritten a small file at a time, and then the commit's own processor time.

## An earlier timing against 0.4.1

01231e9d and 28d90345, whose engine is that of the table, took turns on one state of the same size. It had had only 42 million transfers at first, and passed 150 million in the fifth run.

| | 0.4.1 | 28d90345 |
|---|---|---|
| p99 at 100,000 for 100 s, ms | 187; 2,356; 1,796 | 98; 90; 287 |
| Flat out for 60 s, thousands | 118, 110, 113 | 150, 150, 152, with sealing behind |
| Page reads a transfer | 0.61 | 0.54 |
| Peak memory, MiB | 782 to 816 | 896 to 901 |

The two long p99s of 0.4.1 began with the other build's backlog of sealing, so they do not measure the gain. The 287 was the only run on a fully aged state.
