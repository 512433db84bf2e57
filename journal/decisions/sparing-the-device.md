# Sparing the device

**The problem.** On [the main job](where-the-time-goes.md) the device was 99% busy while two fifths of the processors' time was idle, and commits got half of its rate of reads.
Sealing read 1,400 bytes a transfer and more, where it needs 200.

**Method.** The disk's own rate drifts by a tenth from minute to minute, which hides any smaller gain between two runs. So one build had a switch for each idea, and a driver drew them all afresh every 2 s.
Least squares then gives each switch's own effect. It ran on 16 cores of a quiet virtual AMD EPYC, with 100 million accounts in 1 GiB, while the state aged from 26 to 130 million transfers.

## The first trial

Rates are flat out, from 328 half seconds, and are good to about 2,000. The worst block of each half second is at 135,000 a second, from 164, and is good to about 5 ms.

| Switch | Thousands a second | Worst block, ms | Verdict |
|---|---|---|---|
| **224 of the commits' reads in flight, not 128** | +8.7 | −8 | Kept |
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
| **Leave the marks to the step that already seals missing ones** | Chosen. It takes about three ranges at once, and the pipeline does not wait for it |

The brake on commits sees only the pipeline, and logs stay until their marks are sealed. So the pipeline takes marks again once 768 MiB of logs wait for them.
