# Sealing in a pipeline, from memory

## The problem

Flat out, [the main job](where-the-time-goes.md) commits 164,000 transfers a second, and sealing lost 700 to 1,000 versions in 50 s. It read 1,341 B a transfer,
over half of what commits read, from a device that was 98% busy. One thread read a range, finished it, published it, wrote its marks, published those and raised the horizons, each after the last.
When commits were busy it dropped its workers and rested: on a memory disk it published nothing in the 15 s of one run.

## The roofline

Sealing must write 180 B a transfer, and read them back once. All else that it read had been in memory a moment before. At 300,000 a second a transfer has 3.3 µs of elapsed time
in each stage, so with about 10 µs of processor time no stage may be serial with another, and none may wait for a publication or a merge.

## The design

| Question | Chosen | Rejected |
|---|---|---|
| How commits hand versions over | They do not. The ledger's cache and each shard's log already keep their newest versions, so the sealer keeps within 100 ms of the commits, and reads through the usual readers | A queue of its own. It would take memory for pointers to the same bytes, add work to each commit, and need a second path to be kept equal to the first |
| Who publishes | The thread that already does, for all finished ranges at once. A range that waits holds no memory | The finishing thread, which would need a lock around every step that reads the catalog |
| Marks | Taken from the reading that checks the writes, proved by the roots in memory, and published with their range | A later step, which read the shards' logs twice more, and the records for their roots |
| Workers | Four to fill and up to eight to finish, in two pools. A range that took over 5 s to fill is finished by one thread | One pool, whose workers all join the oldest loop, and so would leave filling alone |
| Whatever is unusual | The pipeline ends, and one thread meets the same error, gap, large version or full disk, with the same two steps | Teaching the pipeline each case |
| Pace | No rests while pressed. The [disk's scheduler](io-scheduler.md) alone holds it back | Deleting all rests. They still spread a minute's sealing on small nodes, and filling in history has no end to keep up with |
| Beyond its rate | Past 768 MiB of growth, the time that a byte of log must take rises evenly with the backlog | The former brake, which decided once a minute, after three, between no limit and nine tenths |

A node with under 32 MiB for sealing gets no pipeline, since two ranges would each be too short. `Tuning::pipeline_bytes` lets the sweeps and a third of the simulation's nodes use it with a few versions.

## The measurements

They are of `tallyfold bench` on 25 million accounts of 64 digits in 1 GiB, on a memory disk. **The machine had two to six times as much work as cores,** so only the counts are firm.

| A transfer's sealing | Read, B | Written, B |
|---|---|---|
| Before, in the study of the main job | 1,341 | 194 |
| The pipeline alone, following 70,000 a second, with two read-backs | 501 | 182 |
| With one read-back for sectors and proofs, worked out from that | About 320 | 182 |

In that run of 45 s the lag stayed between 51 and 104 versions, but for two moments near 200 when the machine stalled. Memory peaked at 900 MiB, against 893 in the run that sealed nothing.
Following from memory and taking marks with the range were not timed apart. The processor time that is left is nearly all in the encoders and proofs: the check of the writes is about a twentieth.
A model of the brake, whose sealer does 40% of what is offered, settles at one delay, which then varies by under 7%.

**Flat out on a real disk it did not stay in memory.** In three runs on a quiet machine, with 100 million accounts in 1 GiB at 152,000 to 159,000 a second, the lag rose from 10 versions to 633 in 32 s.
It then held at 580 to 750, even from a start of 1,430. So sealing is level, where it had lost 700 to 1,000 versions in 50 s, but it read 1,550 to 1,840 B a transfer, and the goal of 400 is missed there.
The disk's scheduler gave sealing its least allowance until 192 MiB were unsealed, though the stores keep only about 10 MiB in memory.
So the pipeline fell out of memory, needed several times the reads, and settled at the backlog whose allowance gave them. It [now has the highest allowance](sparing-the-device.md), and reads about 205 B.

## What went wrong

- **After a start, a backlog of 1 GiB waited 13 s for its first range,** which one resting thread sealed before the pipeline was allowed. Long logs now count as much to seal.
- **The pipeline first began only after 290 MB of logs,** all of which it then read from the disk. It now begins within a second of logs that grow by 32 MiB in one.
- **A pipeline that rested for urgent commits still took nine threads,** since its pace knew of one. It now ends instead.
- **A guess that showed nothing.** A sealer that is close behind the commits could have forced a checkpoint for each 384 MiB of logs. It now asks only if none has come by itself,
  and a transfer's checkpoints wrote 265 B before and 273 after.

## What is left

- A sealer that has fallen behind reads more than before, about 1,400 to 1,900 B a transfer. Each range's marks end with a whole level, which is found by reading on in the log, and ranges are shorter than marks were.
- Filling runs in steps that wait for their slowest worker. With five times as much work as cores it sealed 60,000 a second, about as fast as commits went.
- A version that takes over a quarter of the sealer's memory to read ends the pipeline. One near the network's limit [still takes turns with commits](../bugs/sealing-held-up-a-burst-of-large-blocks.md), until it can be read and checked in parts.
