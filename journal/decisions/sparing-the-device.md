# Sparing the device

**The problem.** On [the main job](where-the-time-goes.md) the device was 99% busy while two fifths of the processors' time was idle, and commits got half of its rate of reads.
Sealing read 1,400 bytes a transfer and more, where it needs 200.

**The outcome.** The pipeline has the scheduler's highest allowance, and so stays in memory. Merges get theirs from the length of their series. A group of sectors is no longer cut in two.
That takes three quarters or more of sealing's reads off the device, **and hardly moves the main number,** because long reads cost this disk little. [The table](where-the-time-goes.md#with-the-sealer-in-memory-414d1230) has the runs.
A deeper queue and later marks were built, timed and taken out.

**Method.** The disk's own rate drifts by a tenth from minute to minute, which hides any smaller gain between two runs. So one build had a switch for each idea, and a driver drew them all afresh every 2 s.
Least squares then gives each switch's own effect. It ran on 16 cores of a quiet virtual AMD EPYC, with 100 million accounts in 1 GiB, while the state aged from 26 to 130 million transfers.

## The first trial

Rates are flat out, from 328 half seconds, and are good to about 2,000. The worst block of each half second is at 135,000 a second, from 164, and is good to about 5 ms.

| Switch | Thousands a second | Worst block, ms | Verdict |
|---|---|---|---|
| 224 of the commits' reads in flight, not 128 | +8.7 | −8 | Kept at first, wrongly: see the second trial |
| **The pipeline at the scheduler's highest allowance** | −8.0, by sealing what was put off | +1 | Kept: see below |
| Waking the reading thread for 16 ends, not one | −8.6 | +5 | It drains the queue |
| Background requests of 1 MiB | −5.3 | +13 | |
| No wait for commit reads | +0.1 | +9 | The wait stays |
| Six threads to prefetch, not four | −3.0 | −9 | |
| Background threads at nice 10 | +4.3 | −12 | |
| Short time slices for the reading thread; for the log writers | +1.5; −0.3 | +8; 0 | |
| The reading thread in real time | +0.9 | +28 | |
| Pages read outside the pool of huge pages | −1.6 | +4 | The pool overflowed by only 4 to 8 bytes a transfer |

**A wrong guess** was that the reading thread waits for a processor while the device runs dry. It waited for 4 to 9% of the time, and never woke to a nearly empty queue.

## Staying in memory

Each phase was 13 s flat out, and began with the sealer level. The state had had 42 to 69 million transfers.

| | Versions taken from memory | Sealing's reads, bytes a transfer | Finishing a range, ms | Thousands a second |
|---|---|---|---|---|
| As it was | 17%, 14%, and falling behind | 800, 513, on the way to 2,300 | 885, 682 | 179, 171 |
| **The highest allowance** | All | 215, 207 | 255, 299 | 181, 176 |
| And 224 reads in flight | All | 205, 201 | 416, 343 | 189, 192 |
| Those, and the stores keep 2 to 7 times as much | All | 198, 211 | 395, 364 | 173, 171 |
| 224 reads and that memory, at the old allowance | 46%, 71% | 461, 339 | 820, 917 | 183, 184 |

A range fills in a second, and filling waits once finishing has taken half as long. So the allowance is the cure. More memory only puts the fall off, and takes it from the cache.

## A sealer that is behind

Half of what it read was for the level of marks that ends each range. A log holds only what a node was before, so a node's hash at a version is in its next record.
Of a shard's 4,096 nodes a block changes about 70 at random, so the search reads on for some 200 versions, for a range of 60 to 90. That took nine tenths of the time to finish a range.

| Option | Verdict |
|---|---|
| Copy the level at the tip now and then, and end ranges there | 2 MiB for each range of the backlog, and none exist for a backlog from before a start |
| Keep what the search has read for the next range | 18 MiB, and a second way to read levels |
| Shallow marks for such ranges | Their old proofs would hash 64 times as much, for good |
| Leave the marks to the step that already seals missing ones | Built in a50e4d95, and taken out. That step takes about three ranges at once, and the pipeline does not wait for it |

Logs stay until their marks are sealed, so the pipeline took marks again once 768 MiB waited for them. It soon did, since that step is slow. Flat out from 570 versions behind, it read 1,543 bytes a transfer against 1,654 and 1,699,
and neither way was back in memory after 24 s. The step also runs on the thread that publishes, and the unsealed versions once rose to 2,270 before they fell to 90.

**So a sealer that is far behind stays behind while commits are flat out,** near 600 versions, as before. At 135,000 a second it was back in memory within about 11 s. Copying the level at the tip is the option to try next.

## The second trial

It ran on another such machine, with the reading thread and the log writers on short time slices. Each column has 224 half seconds, and the second is at 145,000 a second. They are good to about 2,500 and 3 ms.

| Switch | Thousands a second | Worst block, ms |
|---|---|---|
| 128 reads in flight, not 224; 448 | +2.8; +5.9 | −9; −3 |
| A group of 264 KiB cut into 256 and 8, as it was | −1.2 | +1 |
| No background request over 256 KiB | −4.1 | −1 |
| Six threads to prefetch | −2.9 | +3 |
| Background threads as batch work | +4.9 | −1 |
| Background threads at nice 10 | +1.8 | **−11** |
| No syncs of the 22 logs, as a bound | +4.7 | −5 |

- **The deeper queue's gain was probably an artefact.** In the first trial, half of the time, the reading thread woke for 16 ends, which a queue of 128 can less afford. Least squares credited the depth with the cure.
  With 224, flat out, the 22 syncs took 14 ms for 9, and the marker 14 for 8. It was built in 9117eabb, and taken out.
- **Nice 10 shortened the tail by 11 or 12 ms in both trials, and is not built.** A process cannot take it back, checkpoints hold the tree's locks, and a node that shares its processors would starve its sealer. It needs a test of those.

## Merges starved

Merges had shared the sealer's allowance, which was high because the sealer was always behind. With the sealer level they got the least. Flat out they then wrote 9 to 45 bytes a transfer, where about 110 are needed, and the sealed files grew to 8,000.
So a merge's allowance now rises from the least at 24 tables in a stack to the highest at 48. **That was not timed on a quiet machine.** Those runs' rates flat out are flattered by the merging that they put off, and the runs at a set rate paid for it.

## What the rest costs

A plain loop read 4 KiB at random on the quiet machine, beside each load in turn, for three half seconds.

| Beside | Thousands of reads a second |
|---|---|
| Nothing | 174 |
| Reads of 256 KiB, 390 MB/s; into small pages | 167; 143 |
| Appends of 256 KiB, 200 MB/s; overwriting; from small pages | 166; 171; 149 |
| 22 synced appends of 48 KiB, 80 times a second; overwriting; with no sync; of 4 KiB | **149**; 162; 160; 164 |
| 100 new synced files a second; freeing 200 MB/s | 169; 166 |
| Nine threads that only walk through memory | **153** |
| The long appends and the 22 together; overwriting | 139; 147 |

Multiplied, the node's loads leave about 110,000 reads a second, or 200,000 transfers. It gets 91,000. So the bytes that could be saved matter little: 100 bytes written a transfer are under 1% of the device.
What costs is the 22 appends, for each of whose syncs the file system writes about two blocks of its own, and busy processors, which seem to slow the virtual device itself. Writing the logs over old segments might give 6 to 9%.
The larger lever is the 0.54 reads of a transfer, which only memory lowers.

| Checkpoints, bytes a transfer | Pages | Nodes | Hot keys | All written | Read | Thousands a second |
|---|---|---|---|---|---|---|
| As they are | 249 | 103 | 93 | 445 | 181 | 186 |
| With no hot keys saved | 245 | 104 | 0 | 352 | 166 | 188 |
| Half as often, in phases of 4 s | 235 | 82 | 94 | 412 | 105 | 190 |

So the rise from 395 to 505 bytes was the hot keys. The reads are the nodes' read-back, and the cleaning of pages, which reads about five bytes for each that it moves. Neither cut shows in the rate, and each would slow a start, so both were left.
The vote log's 140 bytes are mostly each block twice, which is what tells damage from a torn write.
