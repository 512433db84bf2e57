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

## After the pipeline, cheaper merges and bases in files: fcac1a20

e236115c and fcac1a20 took turns three times on another such machine. Each had its own copy of a state that had had 95 million transfers, and 136 and 152 million at the end. **So this state is younger than the one above,** and the older
build's pruning had hardly begun to write. The newer build first migrated its copy for 90 s flat out, at 156,000 a second. A turn was 50 s at 140,000 and then 30 s flat out, each after a start and 8 s flat out.
Cells with one figure give the median, and the others give the runs in order.

| | e236115c at 140,000 | fcac1a20 at 140,000 | e236115c flat out | fcac1a20 flat out |
|---|---|---|---|---|
| Thousands a second | 140 | 140 | 163, 162, 150 | 169, 152, 151 |
| Versions unsealed at the end | 2,641, 2,304, 2,396 | 90, 537, 347 | 3,063, 2,691, 2,866 | 709, 710, 642 |
| Their change in the run | −574, −409, −79 | −540, −125, −62 | **+585, +661, +558** | +58, +87, −18 |
| The slowest 1%, ms | 154, 223, 419 | **69, 298, 116** | 242, 206, 286 | 181, 214, 215 |
| The worst block, ms | 276, 371, 489 | 81, 339, 157 | 471, 333, 624 | 196, 300, 257 |
| The disk's own reads a second, thousands | 183, 175, 160 | 185, 154, 162 | 180, 157, 140 | 168, 155, 158 |
| The disk's limit; the processors' | 337,000; 225,000 | 300,000; 258,000 | 296,000; 258,000 | 292,000; 262,000 |
| Processor time for a transfer, µs | 71 | 62 | 62 | 61 |
| Typical: queue, read and hash, execute, 22 syncs, certificate, marker | 2, 26, 7, 9, 3, 7 | 2, 25, 7, 9, 3, 7 | 66, 48, 7, 11, 5, 9 | 70, 52, 7, 12, 4, 10 |
| The slowest fiftieth, likewise | 94, 67, 44, 15, 7, 11 | 22, 58, 9, 12, 5, 11 | 130, 87, 37, 15, 5, 12 | 107, 70, 8, 15, 5, 14 |
| Processors idle; the sealer's cores | 38%; 3.6 | 46%; 2.4 | 37%; 2.5 | 40%; 2.7 |
| The device: busy, and requests under way | 92%, 92 | 95%, 94 | 98%, 120 | 99%, 122 |
| Bytes read and written for a transfer: sealing | 1,897, 221 | 1,412, 205 | 1,275, 150 | 1,354, 180 |
| Merging | 627, 171 | 280, 114 | 383, 123 | 238, 101 |
| Checkpoints | 231, 396 | 235, 507 | 220, 395 | 225, 504 |
| Pruning | 11, 0 | 170, 44 | 9, 0 | 45, 14 |
| Sealed files | 1,390 | 3,397 | 1,913 | 3,585 |
| Peak memory, the worst run, MiB | 899 | 924 | 901 | 914 |

- **The rate flat out has not risen, but sealing now nearly keeps up with it.** The stalls in `execute` are gone, and the worst block is about half as long.
- **140,000 within 100 ms held in one run of three.** The p99 followed the disk's own rate: 69 ms when that was 185,000, and 298 ms when it was 154,000. The older build was clearing a backlog throughout, which lengthens its tail.
- **The device still stands in the way,** while two fifths of the processors' time is idle. The largest share that could go is sealing's. It read about 1,400 bytes a transfer, and once 784, where it reads 306 when it follows commits in memory.
  So in these short runs it mostly read the logs, perhaps because each began behind. Next come checkpoints, which write a quarter more than before, for a reason that was not found.
- **On a memory disk** one run of 25 s, on a young state of 25 million accounts, gave 225,000 a second with sealing level, at 49 µs and a p99 of 258 ms. The older build gave 281,000, and fell 2,800 versions further behind.
  Another process was busy on the other 16 cores. The goal of 300,000 is missed.

## With the sealer in memory: 414d1230

80bcde8f and 414d1230 took turns on one state, which had had 125 million transfers at first and 258 million at the end. A turn was 70 s at 140,000 and 40 s flat out, each after a start and 5 or 8 s flat out.
**Only two turns of each count.** The older build's first output was lost. In the newer build's last turn the host withheld 155 processor seconds, and it gave 128,000 with a queue of 6 s, and 123,000 flat out.
414d1230 was built with the switches of the second trial, all off. It had [two changes that were then taken out](sparing-the-device.md), and its merges starved. Both builds therefore worked on twice the usual number of files. The next section has the final code.

| | 80bcde8f at 140,000 | 414d1230 at 140,000 | 80bcde8f flat out | 414d1230 flat out |
|---|---|---|---|---|
| Thousands a second | 140 | 140 | 156, 162 | 160, 168 |
| Versions unsealed at the end | 386, 99 | 132, 144 | 623, 714 | 220, 103 |
| The slowest 1%, ms | 114, 102 | 109, 104 | 218, 196 | 197, 190 |
| The worst block, ms | 156, 137 | 154, 143 | 252, 212 | 222, 210 |
| The disk's own reads a second, thousands | 169, 167 | 164, 161 | 173, 167 | 120, 158 |
| Processor time for a transfer, µs | 62, 60 | 62, 61 | 61, 59 | 59, 59 |
| Typical: queue, read and hash, execute, 22 syncs, certificate, marker | 2, 23, 6, 6, 2, 5 | 2, 20, 6, 6, 3, 5 | 74, 51, 7, 9, 3, 8 | 54, 49, 8, 14, 8, 14 |
| The slowest fiftieth, likewise | 21, 55, 13, 11, 6, 12 | 4, 45, 16, 17, 12, 18 | 109, 72, 10, 13, 4, 12 | 80, 63, 7, 18, 12, 20 |
| Processors idle; the sealer's cores | 46%; 2.5 | 47%; 2.4 | 41%; 2.4 | 41%; 2.0 |
| The device: busy; MB a second read and written | 95%; 660, 214 | 91%; 477, 225 | 100%; 663, 235 | 100%; 459, 230 |
| Bytes that sealing read for a transfer | 1,928, 1,348 | **382, 410** | 1,435, 1,463 | **212, 821** |
| Bytes read and written: merging | 228, 97 | 422, 173 | 253, 113 | 103, 45 |
| Checkpoints | 171, 444 | 165, 439 | 166, 432 | 172, 433 |
| All bytes written | 1,424, 1,482 | 1,514, 1,549 | 1,394, 1,410 | 1,338, 1,338 |
| Peak memory, the worst run, MiB | 954 | 939 | 942 | 968 |

Rows with one set of figures give the first turn that counts. At 155,000 the newer build held 152,000 and 154,000, with p99s of 906 and 431 ms, though most spans of 10 s had no block over 230 and 120 ms.

- **The main number is still just under 140,000.** The goals of 185,000 and 1,000 bytes are missed. The worst block is within 250 ms at 140,000, in runs of 70 s.
- **The device gives commits 91,000 reads a second,** with or without sealing's reads of the logs. [What the rest costs](sparing-the-device.md#what-the-rest-costs) says where the other half goes.

## With merges that keep up: 9b18283d

This has the fix for starved merges, and all the hot keys back after a start. Three runs of 90 s at 130,000 followed each other on one state, which had had 70, 84 and 97 million transfers. No other build ran beside it, and the state is younger than those above.

| | Three runs |
|---|---|
| The slowest 1%, and the worst block, ms | 75, 71, 69; 131, 101, 95 |
| Versions unsealed, first and last | 107 to 104, 516 to 91, 160 to 75 |
| Sealed files at the end | 2,848, 2,085, 2,568 |
| The disk's own reads a second, thousands | 176, 168, 191 |
| For a transfer: page reads, µs, bytes written | 0.51, 60, 1,437 to 1,491 |
| The disk's limit; the processors' | 342,000; 266,000 |
| Peak memory, the worst run, MiB | 923 |

## An earlier timing against 0.4.1

01231e9d and 28d90345, whose engine is that of the table, took turns on one state of the same size. It had had only 42 million transfers at first, and passed 150 million in the fifth run.

| | 0.4.1 | 28d90345 |
|---|---|---|
| p99 at 100,000 for 100 s, ms | 187; 2,356; 1,796 | 98; 90; 287 |
| Flat out for 60 s, thousands | 118, 110, 113 | 150, 150, 152, with sealing behind |
| Page reads a transfer | 0.61 | 0.54 |
| Peak memory, MiB | 782 to 816 | 896 to 901 |

The two long p99s of 0.4.1 began with the other build's backlog of sealing, so they do not measure the gain. The 287 was the only run on a fully aged state.
