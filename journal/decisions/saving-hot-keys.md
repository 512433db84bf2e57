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
The files go back two laps of the checkpoints' slices. A slice saves a bucket again if no cold change has, within a budget, so that a node of 2 TB does not write its 40 GB of cache every two laps.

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

## What it costs

- Checkpoints wrote 437 and 458 bytes a transfer, against 348, and sync one more file each.
- The first start after an upgrade, a restore or a lost checkpoint has no such files, and is left to the traffic. The scan is gone.
- The cache's [loan](lending-to-the-cache.md) comes back only as the cache fills, so a start may thin some of the keys that it has just read.
