# Saving the hot keys

**The problem.** After a kill, a node with 100 million accounts in 1 GiB took about 20 s to get back to its rate, against a goal of 3.
Its warmer read every page, 5 to 9 GB, to find the keys with the most heat, and took the disk from commits while it did.

## The roofline

A key that comes back saves one read: that of its first change. By Zipf's law, 300,000 transfers after a cold start the node still reads 0.96 pages
a transfer, where a warm one reads 0.50. To be within a tenth of that it needs nearly all of its hottest 700,000 keys, with the hashes beside their paths.

Those hashes do not last. Cold keys change 0.54 times a transfer over 2.1 million buckets, so at full speed a bucket gets a new hash every 26 s.

## The options

All but the last are computed.

| Option | Bytes written a transfer | Verdict |
|---|---|---|
| A list of the hot keys | 3 | They lie in nearly half of all pages, so a start would still read and hash most of the state |
| A copy of the hottest half of the cache, every 20 s | 38 | Over a third of it is outdated when it is read |
| Thin buckets inside the checkpoints | 130 to 240 | A start would read 800 MB more before it served, and damage to a mere cache would cost a repair |
| Only the hash that changed, as a patch on an earlier record | 82 | Every bucket must still be written whole now and then, so it saves a fifth, for a second kind of record and a fingerprint in each bucket |
| **A file beside each checkpoint, with the buckets whose records are outdated** | 100, measured | Chosen |

A change to a hot key outdates nothing, because the checkpoint's delta has that entry. So what is written follows the cold changes in buckets that have a hot key.
The files go back one lap of the checkpoints' slices. A sweep saves a bucket again if no cold change has, within a budget, so that a node of 2 TB does not write its 40 GB of cache in every lap.

## A root is not enough

I first meant to trust any record that gives the bucket's root. But a root covers neither a key's chain nor a deleted key. A balance that went from 5 to 6 and back
would come back with its old chain, the next record would link past two changes, and that node's history would be wrong under right roots.

So a record names its page, and everything since comes from the delta. Page files' numbers are used again, so each file of hot keys lists those that were started, and a scan
ends at the first gap. The test runs a small state through power cuts beside a roomy one that never stops, with changes that are soon undone, and compares their logs.
It fails if the page's address or the root goes unchecked. It did not notice the loss of the other two checks, which have tests of their own.

## What it gave

25 million accounts of 64 digits in 520 MiB, on a memory disk of a busy machine, flat out. Only the counts can be trusted. In the long run it reads 0.56 pages a transfer.

| Page reads a transfer in second | 1 | 2 | 3 | 4 | 5 | 6 | The warmer's reads beside them |
|---|---|---|---|---|---|---|---|
| The scan | 0.88 | 0.80 | 0.61 | 0.64 | 0.57 | 0.67 | 1.7 GB, until the eighth second |
| Saved keys, two runs | 0.67, 0.68 | 0.57, 0.60 | 0.60, 0.56 | 0.54, 0.58 | 0.61, 0.56 | 0.58, 0.54 | None: its 200 MB were read before the first block |

On a quiet machine, with 100 million accounts in 1 GiB on 16 cores and a real disk, two builds took turns three times, on copies of one state that had had 15 to 40 million transfers.
They differ by this, [amendments](amending-checkpoints.md), [cheaper pages](cold-pages.md) and [the loan's steps](lending-to-the-cache.md#taking-it-back-stalled-commits). Each run was 32 s flat out from a start. A clean stop takes no checkpoint, so it stands in for a kill.

| | Before | After |
|---|---|---|
| The start, s | 0.98, 1.03, 0.95 | 1.07, 1.11, 1.07 |
| Thousands of transfers in the first second | 98, 74, 82 | 108, 100, 96 |
| In the second | 100, 102, 110 | 162, 168, 140 |
| In the third | 130, 86, 100 | 188, 200, 184 |
| The warmer's last second | 11, 12, 12 | 2, 2, 2 |
| What it read, GB | 5.5, 6.4, 7.0 | 0.7 each |
| Thousands a second in the last 12 s | 149, 147, 147 | 159, 152, 158 |
| Processor µs then | 64.7, 64.9, 65.1 | 60.7, 63.3, 62.5 |
| Page reads a transfer then | 0.548, 0.548, 0.543 | 0.543, 0.539, 0.539 |
| Bytes that checkpoints wrote then | 361, 366, 365 | 399, 400, 440 |
| And read | 173, 170, 167 | 102, 102, 267 |
| The worst block, ms | 581, 900, 586 | 248, 298, 304 |
| The part of it that was executing | 289, 419, 193 | 18, 18, 17 |

So the rate is back 2 to 3 s after the process starts. Sealing was 600 to 750 versions behind at the end of every run, so these are not rates that were held.
The faster build's state was older by the end, and its last run had begun to clean its pages.

After each run came 14 s of 15,000 transfers a second in blocks of 150. Once the warmer had ended, both builds took 2.0 to 3.1 cores, mostly 2.4. The p99 of a single second was 14 to 40 ms before, with
a median of 17, and 16 to 27 after, with a median of 19. **The goal of 20 ms on 2 cores is missed.** A checkpoint now holds its shard's locks while it saves buckets too, which may be those 2 ms.

## What it costs

- Checkpoints wrote 437 and 458 bytes a transfer, against 348, and sync one more file each. [Amendments](amending-checkpoints.md) took back 80.
- Under uniform traffic the first version saved keys that would never be wanted, and checkpoints wrote 963 bytes against 892, even with amendments. Now nothing is saved while five in six changes to buckets need a read.
- The files took 930 to 960 MiB in those runs.
- The first start after an upgrade, a restore or a lost checkpoint has no such files, and is left to the traffic. The scan is gone.
- The cache's [loan](lending-to-the-cache.md) comes back only as the cache fills, so a start may thin some of the keys that it has just read. That [proved to cost 0.05 reads a transfer](commit-path-by-profile.md#page-reads), and is cured.
