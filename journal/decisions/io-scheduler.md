# A scheduler for background I/O, and buffers in huge pages

**The problem.** On 100 million accounts in 1 GiB, slow blocks wait for their page reads. Sealing, merging and checkpoints read more bytes
than commits do, in bursts. Their large batches also stood in the same queue as a commit's, with up to 128 long reads in flight.

**The outcome.** The pool and the scheduler are kept, and freeing space in steps is not. The evidence is thin: one clean round of three,
and **no long run held 100,000 a second within 100 ms**. The two that are kept were timed each alone, and together only with the freeing.

## The design

| Question | Chosen | Rejected |
|---|---|---|
| How to pace | Few short requests in flight, and a brief wait for commit reads, in proportion to a request's length | A rate in bytes, which suits one device. A fixed wait, under which chains of short reads crawl |
| How the disk learns of a backlog | The scope that gives I/O its [purpose](yardstick.md) also points to its owner's backlog | A method of `Disk`, which every wrapper and embedder would need. A global, which engines would share |
| What is behind | The sealer from 192 to 768 MiB of unsealed logs. Checkpoints up to halfway to holding commits | The sealer's own watch of the logs, which looks once a minute |
| A hung request | It stops counting after 20 ms | A thread for the scheduler, which could hang with it |
| The pool's memory | A thirty-second of the bound, released by the purge that precedes large work | Taking it from the cache, though these are the buffers that the budget already has |

No throttle was deleted. The rests of the sealer and of pruning also spare the processor, which the scheduler does not see.
The replay command and embedded engines get the scheduler but no pool, since nothing there would purge it in time.

## The measurements

One build had a switch for each change, and changed them between phases of one process. So "none" is that build with all off, and not the
earlier commit. It ran on 16 cores of a virtual machine with ext4 and discards, keeping 10,000 versions, aged by 34 to 130 million transfers.
Pruning had not yet rewritten a base. The disk gave 102,000, 169,000 and 175,000 reads a second after the three processes.

Phases of 32 s were offered 100,000 a second. Each cell is the p99 and the worst block in ms, then the unsealed versions before and after.
**The host spoiled rounds 2 and 3:** it withheld 1,258 processor seconds in their 511 s, against 28 in the first process. Where the rate fell short, it is given, and the p99 is only the queue.

| Switched on | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| None | 103, 132; 139 → 105 | 63,000: 11,974, 12,166; 1,250 → 1,045 | 2,574, 2,605; 337 → 302 |
| **The pool** | 69, 83; 105 → 65 | 80,000: 6,576, 6,635; 231 → 264 | 1,261, 1,281; 522 → 126 |
| **The scheduler** | 65, 94; 65 → 186 | 2,092, 2,119; 1,045 → 683 | 96,000: 4,645, 4,698; 738 → 809 |
| Freeing in steps | 116, 182; 186 → 220 | 56,000: 14,331, 14,475; 396 → 231 | 195, 210; 302 → 278 |
| All three | 59, 76; 220 → 179 | 69,000: 10,068, 10,125; 1,195 → 1,250 | 410, 428; 809 → 522 |
| All, with no wait for commit reads | 60, 82; 179 → 135 | 65,000: 11,181, 11,250; 1,116 → 1,195 | 101, 124; 126 → 337 |
| All, and a pressed sealer never yields | 66, 93; 135 → 262 | 93,000: 2,144, 2,343; 683 → 396 | 85,000: 4,761, 4,823; 264 → 738 |

In round 1 the slowest blocks spent 64 ms on reading with none, 35 with the pool, 39 with the scheduler and 28 with all. The pool's phase merged
a quarter as much as those beside it, which flatters it. The phase with no wait merged a third as much.

Flat out, in phases of 22 s that took turns while the state was young:

| Switched on | Thousands a second | p99, ms | Unsealed versions |
|---|---|---|---|
| None | 126, 120, 128, 138 | 309, 320, 267, 251 | +256, −27, −273, −163 |
| All three | 154, 145, 168 | 215, 218, 193 | +527, +2, +175 |
| All, and the sealer never yields | 150, 139, 160 | 208, 226, 196 | −24, +99, +255 |

Part of that gain is sealing put off, which the phases with none then made up. The two phases with level sealing gave 120,000 and 145,000.
The lag settled near 800 versions, where the allowance is greatest, and the logs near 1 GiB.

The last process, from which the host withheld 88 s, ran all three for twice 70 s at 100,000. The p99s were **163 and 286 ms**, the worst block 377 ms,
and the lag 208, 205 and 354 versions. Nothing unchanged ran beside it. At 114,000, with a sealer that never yields, the p99s were 1,911 and 448 ms.
Memory peaked at 839 MiB. The pool had no room for 0 to 3% of the bytes asked of it while the node kept up, and for about 14% flat out.

## What failed

- **Freeing in steps** showed no gain alone. It was built whole in 8fa6a83a, and taken out in 082f015c. A removed file stayed open, and a thread cut it by 2 MiB each 4 ms once a lease proved that
  nobody else had it open, and only with commits going on and 4 GiB free. Holes were punched likewise. It cures a rare stall that phases of 32 s cannot show,
  so try it again in the half-hour run. A third of the removed bytes passed it by, as small files or beyond its queue.
- **Pacing the loading of hot keys** slowed a start. Over three spans of 7 s a transfer took 0.82, 0.72 and 0.67 reads, against 0.84, 0.64 and 0.63.
  The loading is therefore left as it was.
- **A sealer that never yields while pressed** gained nothing, in rate or in lag.
- **The wait for commit reads** is not shown to matter. It stays because the scheduler alone, and all the long phases, were timed with it. Test it first.

## Freeing in steps, a second time

The first try had a thread, a queue and four conditions, and was judged on phases too short to hold a large deletion. So the cause was first measured alone, on ext4 with discards and no journal, where
the discard is part of the call. One thread read 4 KiB at a time while 256 MiB were freed. These are two rounds on a loaded machine, where the slowest read beside nothing took 2 to 11 ms.

| Freed | It took, ms | Reads that ended meanwhile | The slowest, ms |
|---|---|---|---|
| Whole | 46; 35 | 142; 6 | 15; 19 |
| 16 MiB at a time, with equal rests | 107; 131 | 251; 939 | 4; 4 |
| 4 MiB at a time | 206; 263 | 986; 2,113 | 9; 5 |

The 22 logs are cut together, and a hole is punched under the lock that the log's own appends need. So `Punch` and `Remove` now free 4 MiB for each turn of the scheduler, on the caller's thread, and only for background work beside commits.
A file that has another name or opener is left to the kernel, so a table that a read has open is still freed whole when it is closed.

**No gain is shown on the main job.** At 120,000 a second for 60 s, in turn on one state of 100 million accounts, the p99 was 447, 1,038 and 285 ms with whole frees, and 880, 511 and 230 ms with steps.
Every run had several stalls of 200 ms or more, mostly with long waits in execution. Those were then traced to the cache's lender, which hid whatever freeing does. The steps stay on the strength of the table above. Time them again without those stalls.

Peers, backups and the cold volume now have purposes too. Serving counts as halfway behind, since somebody waits for each reply, and as level while commits are late. That was not timed.
**The sync server's throttle stays,** as do the rests of pruning: they bound threads, processor time and bytes sent, none of which the scheduler sees.
