# Packing pages, in memory and on disk

## The problem

The large case (100 million accounts in 1 GiB, Zipf) stopped near 80,000 reads a second, where `fio`
gave 140,000 to 190,000. Unless a line says "idle machine", a figure is one run of 10 to 12 s after 12 to
25 s of warm-up, on 16 cores of a 32-core virtual machine whose other cores were compiling. There the
counts can be trusted, and the rates vary by a quarter.

Timing each stage showed the four prefetch threads always waiting for reads, and the kernel's counters
showed why. At 146,000 tx/s the disk was also taking 370 MB/s of writes, 300 MB/s of reads for
cleaning, and 300 MB/s of discards, with 110 requests in flight. Priced by `fio`, at about 6.5 µs a
read and 0.7 µs a kilobyte, that is a full device. The earlier conclusion, that writes did not matter,
came from runs of 3 s, which end before cleaning starts. One more trap: the disk's interrupts all go
to one core, and load on that core slows the disk.

So the disk had to be asked for less, of both kinds.

## Options

With Zipf 0.99, a cache of the hottest *k* of 2.1 million buckets misses the tail beyond rank *k*, less
the share of the tail that its buckets hold by luck. That gave 0.55 reads a transfer for the 310,000
buckets that fitted, against 0.62 to 0.69 measured, and about 0.27 for a million.

| Option | Verdict |
|---|---|
| Cache hot keys, or hot cells, with their siblings | Reasoned only. It loses the luck, so it saves 22% at best, and a key of rank 5 million is used once in four minutes. A checkpoint would have to read each page before writing it |
| Buckets of 32 keys | Reasoned only. It halves the work of a miss, but the tree takes 420 MB, and reads stay near 0.5 |
| Merge neighbouring reads | Reasoned only. A block's 1,300 pages lie in 600,000 sectors |
| Keep cold buckets compressed, with no hashes | Built, below |

## Steps

| Step | Commit | Reads a transfer | Bytes written | tx/s | CPU a transfer |
|---|---|---|---|---|---|
| Before | e3abbb5 | 0.62 | 1,970 | 105,000 | 48 µs |
| Cold buckets cached under zstd | f0b46a5 | 0.40, 0.41 | 1,870 | 127,000, 146,000 | 60, 57 µs |
| Pages under zstd too, compressed once for both | 3f77601 | 0.35 to 0.40 | 820 to 960 | 165,000 to 203,000 | 57 to 66 µs |
| Checkpoints 2.5 times as often, to free the dirty quarter of the cache | dropped | 0.33 against 0.39 | 990 | 141,000 against 164,000 | 59 µs |
| Pages written early, with no checkpoint | 12ddd5b | 0.33 against 0.40 | 950 | see below | |
| Columns instead of zstd | 9010af9 | 0.27 | 800 | 251,000 | 48 µs |
| Hot buckets neither written early nor packed | 17b9f77 | 0.29 against 0.29 | 810 against 870 | 228,000 against 199,000 | 46 against 58 µs |

The later rows also gain from [work on the processor's side](execution.md). Frequent checkpoints
probably lost because each holds a thread through several syncs and a commit; that was not traced.

Early writes on an idle machine, taking turns on one ageing state, 15 s after 20 s:

| | tx/s | Reads a transfer | Cores |
|---|---|---|---|
| Without | 148,700, 140,100, 143,200 | 0.35, 0.38, 0.39 | 13.2 to 13.6 |
| With | 153,100, 142,400, 144,800 | 0.30, 0.32, 0.33 | 13.9 to 14.4 |

The rate did not move, which was the surprise: that machine was now out of processor, not disk, and a
profile put zstd at a third of it. Early writes were kept for the reads.

## The codec

zstd builds entropy tables for every kilobyte. `bench/state/packing_benchmark.cc` keeps the losers.
Packed bytes, then microseconds to pack and unpack, from the best of three runs:

| Bucket | Plain | Columns | zstd 1 | zstd −1 | LZ4 |
|---|---|---|---|---|---|
| The benchmark's, a tenth changed | 1,163 | **345**, 3.8, 2.7 | 375, 10, 4.3 | 531, 4.1, 1.6 | 575, 2.2, 0.6 |
| The same, all changed | 1,378 | **516**, 3.6, 2.3 | 698, 12, 4.1 | 814, 4.7, 1.6 | 968, 2.5, 0.6 |
| Numbered names, scattered balances | 1,260 | **563**, 3.6, 2.3 | 696, 11, 4.5 | 806, 5.3, 2.0 | 926, 2.8, 0.7 |
| Hex names | 2,255 | 1,564, 5.5, 3.1 | **1,468**, 18, 9.1 | 2,052, 13, 2.5 | 2,102, 6.1, 1.0 |
| Random letters, of 16 lengths | 1,331 | 1,247, 4.8, 3.8 | **1,036**, 13, 4.0 | 1,185, 5.8, 1.1 | 1,213, 2.6, 0.8 |

zstd's match length and hash size changed nothing. A trained dictionary was good (275 bytes against
330, at half the time), but it must be stored, scrubbed and repaired, and outlive every page that uses
it. Columns need no such state. They lose on names of many lengths, where no codec gains much, so
**the large case's gain depends on its names**: with random letters, expect the reads of before, less
the quarter that dropping the hashes saves.

Finding each column's range as it was gathered cost 2.6 times LZ4's time. Fixed-length loops did not
vectorise, and were slower. Ranges across rows, 16 columns at once, cost 2.0 times.

## Age

Untouched accounts have equal balances and no history, so a young state packs best. After 53 million
uniform transfers, which change two keys in three, pages averaged about 560 bytes. One run then gave
116,000 tx/s at 0.57 reads, with the disk full at 79,000 reads a second and the cache still filling.

## Memory

- A cache that filled with whole buckets and only then packed them reached 1,070 MiB: the freed blocks
  were scattered over slabs of another size. It now packs from the start, as soon as the rest of the
  buckets could not be held packed.
- It still crept to 1,021 MiB. Subtracting the slabs' measured waste from the limit would spiral, since
  an eviction adds to the waste. Packed buckets are charged a sixth more instead, and a run of 110 s
  stayed level at 953 MiB.

## The format

A spare bit of a page's address says that it is packed, so older pages are read as they are. Release
0.1.0, started on such a directory, took the pages for damage and began to rebuild them. That is safe
but slow and alarming, so the marker now says format 2, and 0.1.0 refuses it.

## Against the first release

Offered 150,000 tx/s for 30 s after 20 s of warm-up, taking turns on an idle machine with no AVX-512:

| | tx/s | p99 ms | Reads a transfer | Cores |
|---|---|---|---|---|
| 0.1.0 | 121,100, 113,000, 106,300 | 5,800, 7,500, 8,800 | 0.61 | 8 |
| 49397e7 | All three held | 84, 98, 110 | 0.31, 0.32, 0.33 | 12 |

The tail grows as the state ages, and [a noisier machine](comparison.md) had missed at this rate. So
150,000 is at the edge, and the published figure stays at 125,000.
