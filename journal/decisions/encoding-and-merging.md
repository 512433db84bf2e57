# The cost of encoding and merging sealed files

## The problem

On the main job sealing took 15.4 µs a transfer and merging 7.8, and merging read 695 bytes to write 196. The device fills before the processors do, so the bytes matter most.
A profile of `src/sealed` was flat: allocation, `std::map`, `memmem`, packing digits one at a time, and SHA-256. Each new file was read back twice, and each merged table's inputs were read twice more.

No format changed. The benchmark's files have the same sizes as before.

## The roofline

For a transfer, which has three writes. Blocks are estimated from the code, and one takes about 15 ns in sixteen lanes. zstd was timed column by column, on a loaded machine.

| | Blocks of SHA-256, before | Now | zstd | Floor | Measured |
|---|---|---|---|---|---|
| Sealing records and tables | 47 | 44 | 0.7 µs | 1.4 µs | 3.3 to 4.2 µs |
| Merging tables | 20 | 10 | 0.4 µs | 0.5 µs | 0.9 to 1.0 µs |
| Merging records | 10 | 1.3 | None | 0.05 µs | 0.17 µs |

What is left above the floor is spread over some thirty functions that decode and copy, none with over 6% of the sealer's profile.

## Each change

`sealed_benchmark zipf 100000000 2000 480 8`, with jemalloc. The three builds ran side by side three times, on a machine with four times as much work as cores. Times are µs a transfer.

| | Hash and write records | Write tables, prove all | Merge tables |
|---|---|---|---|
| Before | 3.29, 2.80, 2.91 | 3.29, 2.86, 3.14 | 1.69, 1.51, 1.40 |
| Encoders | 1.73, 1.36, 1.29 | 2.81, 2.23, 2.17 | 1.49, 1.19, 1.27 |
| And kept sums, with one read-back | 1.71, 1.27, 1.38 | 2.51, 2.04, 2.25 | 0.95, 0.98, 0.86 |

- **Encoders.** Columns are plain buffers, digits are packed sixteen at a time, and a name is sought by its first and last bytes. Keys are numbered by a hash table that sends collisions to an ordered map, so chosen names cannot make it slow.
  Waiting entries take about 125 bytes a transfer in place of 176, by count, and are sorted by one count of their hashes' first bits. These were not timed apart.
- **One read-back.** The proof's own reading takes whole groups, and checks their parity too. That halves what is read back, which by count was 390 bytes a transfer.
- **Kept sums.** A proof leaves a keyed sum of what the file held, in memory. A merge must read back with the sum of its inputs' sums. So tables are read once, and records and marks are copied without being decoded.
  That is stricter than before, since a merged table is now tied to the write sets that first proved it. After a start, or a merge that failed, the old proof is used.
  An entry is summed by its key's hash, which both sides have just computed, and so takes one block in place of two.

On the main job, at 120,000 a second for 60 s, three runs before took turns with six after, on one state with a window of 10,000 versions. Each followed a start, so many sums were missing, and sealing still read the logs.

| | Before | After |
|---|---|---|
| Merging, bytes read for a transfer | 452 to 591 | 159 to 573 |
| Merging, bytes written | 125 to 182 | 60 to 155 |
| The sealer's cores | 2.5 to 3.3 | 1.9 to 3.3 |

Those runs suggested that a node rewrites its stacks after each start, before it finds that it is pressed. A node whose logs show that it was busy now waits 15 s. That has not been timed.
One run of 240 s with the sealer's pipeline, on 10 million accounts and a memory disk, **read 61 bytes and wrote 25 for merging.** It fell 1,250 versions behind on a crowded machine, and merged only one level. By the table above, that is under 1 µs.
**The main job does less well.** In [later runs](where-the-time-goes.md) of 30 and 50 s, each after a start, merging read 190 to 361 bytes and wrote 94 to 149, against 323 to 636 and 105 to 173 before. Its processor time was not timed apart from sealing's.

## When to merge

A pressed sealer merges only for a tenfold growth. That rule had three holes, found by reading.

| Hole | Now |
|---|---|
| Ten tables may not fit in a quarter of the window, so none merged until 48 had gathered, and then the usual rule took over | A merge that could never take in another file needs only to double |
| The 48 counted the tables before snapshots, so an old ledger always merged by the usual rule | Only the stack counts |
| Records and marks were copied a minute before the window dropped them | A pressed sealer leaves a window of under 128 such files alone |

**The last costs files.** That run had 1,650, against about 1,000 before, partly because the pipeline's ranges are shorter. Merging them would move 450 bytes a transfer on a full device. Their larger catalog costs about 3.
The later runs had 3,100 to 3,800 files, against 1,300 to 2,000. How much of that is this rule, and how much the shorter ranges, was not found.
Both kinds are found by version, so no read visits more of them.

## The catalog

Copies share their lists, and a change checks only the rules that its own files could break. These are processor ms for a change of 16 files, twice each.

| Files | A copy, before | Now | A change, before | Now | Encoding it |
|---|---|---|---|---|---|
| 500,000 | 106, 118 | 0 | 1,003, 1,018 | 224, 234 | 81, 107 |
| A million | 247, 209 | 0 | 1,744, 1,784 | 485, 399 | 154, 186 |

**The goal of 10 ms at a million is missed.** A change still copies one array, writes all 157 MB twice, and lists every folder. Only sub-catalogs with folders of their own would end that. They need a new format, and some fifty callers take all files as one span.

## Not done

- **zstd on digits** gains nothing for random names, and costs 0.17 µs. Names that repeat within a piece do gain, so skipping it needs a test of each piece.
- **The commit's leaf hashes** would spare the writer 10 of those 44 blocks.
- **Sealed statements** cost what they did. A sparse entry hashes its own piece and the one that ends its version, at 135 µs each, since its proof needs low nodes beside both leaves. Storing nodes below level 8 is a change of format.
