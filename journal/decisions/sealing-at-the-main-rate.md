# Sealing at the main rate

## The problem

The large case commits 130,000 to 170,000 transfers a second with half its cores idle, and [the sealer managed 40,000](disk-limit.md#sealing). So the logs grew without bound.

## The roofline

At 160,000 a second a transfer may take 6.25 µs of the sealer's elapsed time. Sealing and merging take about 10 µs of processor time, so the eight idle cores would allow 800,000.
They move under 3 KB in long reads and writes. Neither is the limit. **Waiting is:** behind the commits' full queue a read takes 1.3 to 1.5 ms, a write 1.5 to 1.7 ms, a file's syncs 8 ms, and a publication 70 to 80 ms.
A range held 38,000 transfers, which allows 240 ms, and its fixed waits alone were about 350 ms. So the work was to make fewer waits, and to overlap the rest.

## Method

Quiet machines, 16 cores, 100 million accounts of 64 digits and `--memory 1GiB` with no control group, flat out on a young state. Throwaway timers added up each phase.
The changes were timed in three rounds, each on another machine, and **not one at a time**. Where a change has a phase or a count to itself, that is given. The rest are marked as worked out from the code.

| Elapsed µs a sealed transfer | Round 1 | Round 2 |
|---|---|---|
| Reading; checking; encoding, which overlap | 2.0; 1.7; 3.5 | 2.0; 1.6; 2.5 |
| Proving records, and writing and proving tables | 1.9 | 1.6 |
| Marks; of that, reading their roots | 1.8; 0.53 | 1.6; 0.26 |
| All, with publications and horizons | 9.4 | 6.9 |
| Commits; sealing, in thousands a second | 152; 105 | 133; 133 |

## Each change

| Round | Change | Gain |
|---|---|---|
| 1 | A range's entries wait packed, with 32 bits of their hash | About 64 bytes each in place of 220, worked out. With twice the memory, a range grew from 38,000 transfers to 150,000 |
| 1 | Log readers last for a range, and a version that fits is not measured first | About 25 reads in a row for two versions became under two, worked out |
| 1 | A scan reads ahead to a group's end | One read a group in place of two, worked out |
| 1 | Workers share marks, read-backs and log positions | Marks had 25 s of reading alone, and took 9 s |
| 1 | When pressed, marks wait for 40 MiB of records | A quarter of the files. Each piece ends with a whole level, which takes 85 ms to find |
| 1 | When pressed, a merge must grow a file tenfold | In the policy's test a byte is written 3 times, for up to 28 tables in a stack. The usual rule writes it up to 14 times, for 8 tables |
| 1 | When pressed, workers rest only if commits are 85% busy | **Nothing on these machines,** where commits were 33% busy. It matters where cores are slower: a crowded machine had 55% |
| 2 | Workers encode a version's pieces | 3.5 to 2.5 µs |
| 2 | Roots come only from the pieces that end versions, read together, with no transaction decoded | 0.53 to 0.26 µs |
| 2 | A proof of records reads on while it hashes | 1.0 to 0.7 µs, merges included |
| 2 | Folders are synced together | 51 to 38 ms a publication |
| 2 | Workers unpack and check versions | Reading stayed at 2.0 µs, on a disk that was 15% slower. No gain is shown |
| 3 | 80 MiB for the sealer, where round 1 had 48 and the last release about 22 | Ranges of 330,000, and 6.9 to 5.4 µs at the same time for a read. By Zipf's law the smaller cache costs about 3% more reads |
| 3 | A sealer that is neither pressed nor behind works alone | At the peak, while it seals, the p99 fell from 40 ms on 4.5 cores to 27 to 31 ms on 2.7, but for longer. Over 40 s it fell from 30 to 26 ms |

The sealer is **pressed** while it has much to seal at least four times a minute. A stack of 48 tables or [too many for the memory](../bugs/pressed-stacks-ignored-memory.md), or 256 files of records or marks, merges by the usual rule even then.

## The result

These ran in this order on the third machine, whose disk was uneven.

| Run | Commits a second, and their range over 8 s | Backlog |
|---|---|---|
| Sealing, 48 s | 111,000 (90,000 to 134,000) | 145 to 347 versions, and 205 to 477 MB of logs. The sealer had a quarter of its time to spare |
| No sealer, 24 s | 141,000 (113,000 to 173,000) | It grew to 2.7 GB |
| Sealing that backlog with retention on, 32 s | 137,000 (135,000 to 140,000) | It shrank, since 184,000 a second were sealed. Files grew from 519 to 788 |

So it keeps up. **Its cost is not settled:** it was 3% and 22% here, and nothing in round 1. Round 2 held its logs under 663 MB for 96 s. Memory peaked at 844 MB.
Both goals for the peak are missed, at 26 ms and 2.0 cores. The build before these changes was not timed beside this one, and its published p99 is lower, at 20 ms.

## What lost, and wrong guesses

- **I blamed the pace, and it was not the cause.** The sealer never rested in the large case.
- **Eight workers at the peak.** They sealed 30 s of load in 4 s, and those five seconds had a p99 of 40 ms on 4.5 cores. The run's p99 was 30 ms, though it was 16 while the sealer slept.
- **Reading a merge's inputs twice at the same time.** An existing test showed that one fault could then spoil both readings alike. They stay apart.
- **The peak's goal is not the sealer's to reach.** With the sealer asleep the peak took 1.65 cores at a p99 of 15.6 ms.
- Not built: sorted runs in memory, whose fixed cost ate their gain at this size; marks taken during the check's reading, which would hold 21 MB; a lower level of zstd, which is at 1 and took 5% of a profile.

## What is left

- Where commits fill the processor the sealer still yields. In the cached case it cost 2%, and finished no range in 9 s. On a machine with 2.6 times as much work as cores it sealed 25,000 a second.
- A merge that began with workers keeps them to its end, and shares their allowance if commits become busy.
- While long work runs, nothing is mended or dropped. A merge that needs over half of a small sealer's memory takes it beside the half that sealing has.
- Old values are slower under pressure, since a stack is deeper. That was not timed, and nor was a run of 30 minutes.
