# Rebuilding the tree and the cache

## The problem

After the [small changes](small-speed-changes.md), 100 million accounts in 1 GiB cost 74 µs, 0.69 reads and 1,560 bytes a transfer, and ran near the disk's limit for those costs.
Of the trees' 573 MiB, nodes took 210, holes 30 to 60, and deltas and hot keys only 170 to 180. A cold page was decoded up to four times, and a bucket was copied whole for each change.

## The design on paper

A read takes about 6.5 µs of the disk, and 1,000 bytes written take 0.8. Under this Zipf traffic each doubling of the hot keys saves 0.076 reads. So memory comes first, and processor time second.

| Bytes | Before | Now |
|---|---|---|
| Nodes, for a bucket | 96 | 66, or 74 if it has split since the base |
| A delta's overhead | 32 | 6, and about 4 of rounding |
| Holes | up to a sixth of the memory | none |
| A cold key until its block is applied | its bucket, 2,400 | its path, 330 |
| Undoing a change to a bucket | the old bucket | the old entry, 70 |
| A hot key | 330 | 330 |

By this arithmetic, deltas and hot keys have about 340 MiB. No stored byte changes, so there is no migration. A test checks that the frames equal those of d26fc18.

## Designs that lost

All but the last two lost on paper, and were not built.

- **24 keys a page,** as in the throwaway prototype, which took 11.9 µs a transfer with no ledger work, inserts, proofs or undo. Its simulator gives 141 SHA-256 compressions against 209, about 1 µs, but
  0.48 reads against 0.46, since the nodes double. It would also move splits, which are logged.
- **Nodes flat by place,** at 53 bytes a bucket. Pages and checkpoints name nodes by id, so it needs a new format, for about 0.01 reads.
- **One size of slot for hot keys, and one for deltas.** That fits one length of key and value. Dense arrays of many sizes have no holes either, because the last record fills each gap. Records therefore move, so readers copy under a lock.
- **One lookup carried from prefetch to apply.** All three searches together are under 3% of a profile.
- **A bar that rises and falls by feedback,** as before. The price of memory is now what the last samples' evicted keys were worth, so it cannot stick.
- **Undo records indexed by whole hashes.** For short names they were three times the entries, shrank a small cache, and brought on a checkpoint that a test forbids. They are now indexed by 64 bits.

## Results

A quiet machine, 16 cores, 64-digit names, taking turns with d26fc18, with no control group. Each figure is the median of three, with the worst in brackets. States had aged by only 3 to 20 million transfers, and the bytes were still rising.

| | d26fc18 | The rebuild alone | Goal |
|---|---|---|---|
| Large, Zipf, flat out | 133,000 (128,000) | 161,000 (156,000) | 250,000 |
| Processor, µs | 72 (76) | 59 (61) | 25 |
| Reads | 0.70 (0.70) | 0.58 (0.59) | 0.50 |
| Bytes | 1,500 (1,590) | 1,150 (1,190) | 900 |
| Uniform, 3 s after a start, one run | 39,000, 2.21 reads, 2,830 B | 43,600, 2.04 reads, 1,860 B | 70,000 |
| Cached, blocks of 20,000 | 934,000 (854,000) in 1,670 MiB | 873,000 (860,000) in 1,440 MiB | 1,500,000 |

**Every goal is missed,** and the cached rate gained nothing. With all the changes below, and the compressed vote log, another machine gave 156,000 (154,000) against 121,000 (116,000), at 61 µs, 0.60 reads and 850 (930) bytes.
Offered 160,000, its p99 was 263, 187 and 79 ms. A third gave 197,000 against 127,000, and a p99 of 63 ms at 135,000, in its one undisturbed round. Its host then grew busy, and the next rounds gave 87,000 against 81,000 and 104,000 against 77,000.

Single short runs in 400 MiB on a busy machine's tmpfs, before and after:

| Work | µs | Reads |
|---|---|---|
| Numbered names | 31, 27 | 0.53, 0.49 |
| Writing records | 35, 31 | 0.18, 0.15 |
| Deleting records | 28, 23 | 0.17, 0.14 |
| Opening accounts | 39, 38 | 0.87, **0.92** |
| Uniform | 74, 71 | 1.77, **1.85** |

The last two lose a little. The likely cause is that in a young state a key that has changed once outbids whole buckets.

## Each change by itself

The nodes, the slots and changing in place were written together, and were not timed apart.

| Change | Measured | Kept |
|---|---|---|
| Smaller nodes | In a model a tenth the size, taking their saving away again raised reads from 0.78 to 0.83, and bytes from 1,530 to 1,900 | Yes |
| Heat that lasts three times as long | In that model, reads fell from 0.78 to 0.72. With a hot set that is replaced every 5 million transfers they rose from 0.84 to 0.85, and every million from 0.90 to 0.96. The young full-size states showed no gain | Yes |
| Deltas three fifths, or eight fifths, as long | In that model, 0.78 reads and 1,730 B, or 0.90 and 1,440, against 0.78 and 1,530 | No |
| Reading whole blocks of 4 KiB | A bare loop of reads got ×1.21 (quartiles 1.18 and 1.24) against reads of five sectors, and ×1.04 from aligning only the memory. In the node, reads a second went from 1.01 to 1.10 times those of d26fc18, on different machines and with fewer bytes written too | Yes |

## Wrong guesses, and what is left

- We expected about 30 µs. On tmpfs a half-size state took 37, with a flat profile: SHA-256 16%, the kernel 20%, zstd 7%, signatures 6%, and no function of the tree above 2.5%. The quiet machines take 20 µs more, for old and new code alike. The cause was [found later](disk-limit.md).
- Changing in place should have helped the cached case. But an entry's length changes with its chain, so half a bucket still moves, and cache misses cost what they did.
- A cache far over its limit first gave up its whole sample, hot keys included. It now gives up half at most.
- The scan for hot keys was not what held uniform traffic back. It ran at 43,800 after 20 s too, in one disturbed run, at 86,000 reads a second.
- The node gets 90,000 to 115,000 reads a second in the undisturbed large runs, so 250,000 transfers need a faster disk or far fewer reads. A hot key could drop its own hash and the copy of its delta, for about 0.02.
- Buckets still never merge, dropping prepared versions still empties the cache, and a start still loads the whole tree.
