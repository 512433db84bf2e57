# The commit's path outside the tree

## The problem

The brief's peak of 15,000 transfers a second, in blocks of 150, took 2.2 cores against a goal of 1.3, and a transfer in the large case wrote 1,560 bytes against 900.
This entry is about the part of that which is not the state's tree. `perf` on d26fc18, with every account in memory and 64-digit names, gave these shares of the process's time:

| Work | Peak | Blocks of 20,000, flat out |
|---|---|---|
| The node's Ed25519, nearly all certificates | 32% | 2% |
| The kernel, for the 22 writes and syncs | 21% | 2% |
| zstd in the ledger stores | 3% | 16% |
| `memmove`, the tree's included | 2% | 6% |

With 20 million accounts in 400 MiB, all futex calls together were 3%.

## The roofline

At the peak a node checks 100 certificates and makes 100 rounds of syncs a second. At 65 µs a signature and 3.1 ms a round, those are 0.53 and 0.31 of a core, whatever the blocks hold.
Two names of 64 random digits are 64 bytes that no coder can shrink, unless they repeat. Three ledger stores and two copies in the vote log each hold them, so the floor is about 320 bytes a transfer, and 36 more for the accumulator.

## Method

Figures are from quiet machines, on 16 cores, with the builds taking turns three times. All three runs are shown. Rates drifted by a third between rounds, so counts and processor time say more.
Times of single calls are the best of several on a busy machine.

## Certificates (kept)

| Way to check a vote | µs | Verdict |
|---|---|---|
| libsodium | 65 | Before |
| OpenSSL 3.0 | 137 | Slower |
| libdecaf, with no table for the key | 65, summed from its parts | No gain |
| libdecaf's own tables | 60, likewise | I expected a third of that. They run in constant time, and each multiplication takes 26 µs |
| **A comb of 256 entries for each key, on libdecaf's points** | **30**, likewise | Chosen: 96 additions and doublings, one encoding and one hash |
| Our own field arithmetic | 15 to 29 | [Dropped earlier](processor-time.md#certificates-measured-dropped) |
| One random sum over all 81 | Not built | It cannot see a part of small order in R, so it would accept votes that libsodium and the clients refuse |
| Check every second certificate | Not built | It adds a block's interval to half of the commits. Under backlog most are already skipped |

The comb computes the R that a good signature must have, and compares its encoding, as libsodium does. It only ever confirms, and libsodium judges the rest.
The tests cross all eight points of small order in the key and in R, with and without a part of prime order, and try every flipped bit and unreduced scalars.
A table is 64 KiB, so 120 validators take 7.6 MiB. Tables get at most a 64th of the engine's memory, so a small node has them for only some keys.

By itself, at the peak with 10 million accounts in memory, it took the process from 1.64, 1.89 and 1.62 cores to 1.56, 1.69 and 1.33. The design's threefold gain was assumed, and this is twofold.
Encoding and hashing alone take 8 µs, and tables of twice the size would save 4.

## The vote log (kept)

| Option | Outcome |
|---|---|
| One copy | Not built. A flipped bit in the last record would look like a torn write, and lose a promise |
| One copy and an eighth for parity | Not built. It would write 56% of the bytes for almost no processor time, but survive damage to only a ninth of a record |
| Keep the stub's packed bulletin | Not built. It saves the compressing, but ties the log to the wire, and fetched blocks have none |
| **Two copies of a block that is compressed once** | Chosen. It writes 40% of the bytes for about 0.4 µs a transfer, on a thread that runs beside execution |

By itself, in the cached case, bytes written for a transfer fell from 747, 803 and 822 to 531, 590 and 589.

My first version counted only the bytes on the disk towards a trim. Blocks of zeros would then have let one generation hold a hundred gigabytes for recovery to expand, so a record now counts as at least its plain blocks.

With both changes that peak took 1.36, 1.36 and 1.48 cores, at a p99 of 11, 12 and 14 ms where it had been 13, 17 and 15. The peak on the large state was not measured.
The cached rate cannot be told from the noise: 1,016, 523 and 727 thousand against 686, 1,012 and 848, and the host withheld processors in the second round. Those builds also had the next change.

## A third stage in the benchmark (built, dropped)

One thread of the benchmark packs each block, as the stub would, and then expands it for the node. That takes about 1 µs a transfer, so I guessed that it set the cached case's pace.
With packing on a thread of its own and an early build of the rebuilt tree, the median of six runs was 844 thousand against 867. Over 14 of the 16 cores were busy either way.
That thread will still stop the benchmark at about a million a second once a transfer is cheaper.

## One ring for the 22 syncs (probed again, not built)

One round of 4 KiB to each of 22 files, 400 times, on ext4 with no journal. Processor time is that of every task on the machine, the kernel's workers included.

| Way | Median round, ms | Processor, ms |
|---|---|---|
| **22 threads, a write and `fdatasync`** | 1.47, 1.52, 1.27 | 3.3, 3.1, 2.4 |
| 22 threads, `RWF_DSYNC` | 1.18, 1.40, 1.31 | 2.4, 2.5, 3.3 |
| One ring, `RWF_DSYNC` | 1.98, 1.98, 1.92 | 3.7, 3.7, 3.6 |
| One ring, linked writes and syncs | 1.80, 1.91, 2.40 | 3.4, 3.6, 4.8 |
| One ring, `RWF_DSYNC`, in files that `fallocate` has lengthened | 1.51, 1.76, 1.54 | 1.4, 1.6, 1.5 |
| One ring, `RWF_DSYNC`, with 128 KiB written ahead | 0.93, 1.16, 1.02 | 1.0, 1.2, 1.1 |

A throwaway prototype had promised 28 µs a transfer at the peak, or 0.42 of a core. It overwrote zeros, and did not count the kernel's workers. For logs that grow, a ring is slower and dearer than threads.
It wins only if files are longer than their contents, and then by 0.16 to 0.2 of a core and at most half a millisecond. That needs a batched write through every layer of the disk, and brings back what
[sank zeros ahead](small-commits.md): a file's length no longer says where its log ends. It is the largest gain that is left at the peak.

## zstd in the ledger stores (measured, unchanged)

On pieces of 64 KiB from a run's own three stores:

| Settings | Share of the plain size | ns a byte |
|---|---|---|
| **Level 1** | 0.40 to 0.41 | 2.6 to 3.2 |
| Matches of 7 bytes, and a table of 2,048 | 0.43 to 0.44 | 1.9 to 2.3 |
| Looking at every 16th position | 0.44 to 0.50 | 1.5 to 1.7 |
| Huffman coding alone | 0.55 to 0.62 | 1.0 |

The third row would save about 0.6 µs a transfer and keep 25 more bytes for good. Any change would also stop a damaged old frame from being [mended in place](ledger-repair.md), which needs the same bytes again.

## Through gRPC and TLS (measured, unchanged)

One validator with 100 million accounts in 1 GiB and the tree of d26fc18 shared 16 cores with its stubs. `tallyfold load` ran on other cores, with 1,000 transfers a request. This validator checks one signature a certificate, where the benchmark checks 81.

| | Thousand transfers a second |
|---|---|
| `tallyfold bench` | 136, 141, and 38 while the host withheld the processors |
| 12 clients | 69, 81, 82 |
| 32 clients | 133, 126, 98 |
| 96 clients | 111, 116, 131 |

With 32 clients the median is 92% of the benchmark's, against a goal of 80%. Twelve do not keep the disk's queue full.

## The memory outside the engine (measured, unchanged)

The benchmark peaks at about 800 of its 1,024 MiB, which suggested that 200 could go to the trees. But the validator above reached 876, 896 and 907 MiB with 96 clients, before any reader or stream,
whose pools may take 128 more. So there is nothing to give back while the bound must hold.
