# The commit path, by profile

**The problem.** The main job missed four goals: 0.53 page reads a transfer against 0.48, 61 µs of processor time against 35, 25 ms to read and hash a block against a floor of 6,
and 2.4 cores for blocks of 150 against 2. A real validator with signed batches had never been measured.

**Method.** Four cores of a virtual Sapphire Rapids, with 16 worker threads, on a machine that had two to seven times as much work as cores. So rates and waits mean little, and one build's
processor time moved by a fifth between runs. Counts are firm. The two states were 25 million accounts of 64 digits, and 100 million numbered ones, each in 1 GiB.

## A real validator

`load --sign` was added for this. One validator, on a memory disk with 25 million accounts, took signed batches of 250 from 96 clients through gRPC and TLS. The stubs and the load shared its four cores. One run each:

| | Thousands a second | µs a transfer | Peak MiB |
|---|---|---|---|
| `bench --work signed` | 83 | 43.9 | 913 |
| The validator | 70 | 41.5, and 2.5 in the stubs | 905 |

The port, the links and the receipts take about 4 µs, which is what the benchmark spends on its stand-ins and on a certificate of 81. On a real disk that others were using too, the pair gave 63 and 34 at 50 and 51 µs.
The validator left half its cores idle then, and that was not traced. **So its processor time meets the goal of 85%, and its rate on a quiet disk is still to be shown.**

The one waste that the profile showed was threads. A commit ends hundreds of calls at once, all but 32 of their threads ended, and the clients' next calls started them again. Now as many stay as were lately busy together. That was not timed by itself.

With batches of 5, a request's largest cost on every validator is its signature: 98 µs in libsodium. [Tables for owners' keys](commit-path.md#certificates-kept) would halve that. It was not built.

## Page reads

**The policy is not the gap.** This is a model of heat that halves, with 1.2 million keys cached of 100 million:

| Half-life, millions of transfers | 25 | 50 | 100 | 400 | A perfect cache |
|---|---|---|---|---|---|
| Reads after 30 million | 0.521 | 0.521 | 0.521 | 0.521 | 0.500 |
| After 400 million | 0.509 | 0.504 | 0.503 | 0.502 | 0.500 |

The node's half-life is about 90. It read 0.520 after 21 million transfers and 0.514 after 33, so it is where the model says. The goal of 0.48 needs 1.43 million keys, or 60 MiB more.

**The gap was the start.** Most timed runs began within a minute of one, and a start had room for only about half of its hot keys. The warmer fills six shards at a time, and [a loan](lending-to-the-cache.md) came only once all sixteen were full.
So each shard was thinned to its own share. A key of rank one million changes once in nine million transfers, so traffic took minutes to find the rest again.

- The warmer now asks for a step of the loan whenever its shard is full, up to the margin of an eighth.
- The lender judges the process as if every cache had filled its room. Without that it would take an unspent loan for idle memory.

**That alone was not enough, and was dangerous.** Two starts peaked at 939 and 1,002 MiB where the old build's took 805 and 840, and then read hardly fewer pages. The files of hot keys had up to 22 MB, six threads read one each, and each was held twice.
The lender saw that peak, took the loan back, and remembered it for two minutes. So the files are now sealed in pieces of 1 MiB, and read one piece at a time.

These are starts of one state of about 33 million transfers, which had read 0.514 just before, at 20,000 transfers a second:

| Page reads a transfer | First 10 s | Next 10 | Next 10 | Peak MiB |
|---|---|---|---|---|
| Pieces alone, one run | 0.629 | 0.572 | 0.564 | 809 |
| **Pieces, and asking for the loan** | 0.597, 0.591 | 0.519, 0.525 | 0.516, 0.518 | 854, 867 |

So a start costs about 0.05 fewer reads once it is warm. Warming took 5 to 7 s on these cores. The effect on the rate of a quiet machine was not measured.

**Memory that is not cache** came to about 270 MiB. A heap profile found 150 in use: 22 of ledger records, 20 of the sealer's tables, 18 of what recent versions replaced, 14 of blocks, 9 of marks and 8 of key tables. The allocator holds 60 more.

| Not built | Why |
|---|---|
| Freed pages go back after 150 ms, not a second | The median size fell by 25 and 41 MiB in two pairs, and the peak, by which the loan goes, by 12 and by nothing |
| A margin of a sixteenth | It would save 0.017 reads. But on these starved cores the old build peaked at 987 MiB while its cache was young |
| Admitting a page's other hot keys when it is read | It helps only while the cache is growing |
| Reads of 2 KiB | In `fio` they were no faster than those of 4 |

## Waiting for a processor

A thread that wakes waits out a running one's slice of about 3 ms. Since Linux 6.12 any thread may ask for a shorter slice, and then goes first. The slices of one process were switched every half second, at 30,000 transfers a second:

| Slice | A writer's wait, µs | The reading thread's | The marker's | Syncs, ms | Marker, ms |
|---|---|---|---|---|---|
| The usual | 483 | 219 | 468 | 8.6 | 8.6 |
| **300 µs for the threads that mostly wait** | 329 | 156 | 216 | 5.7 | 6.0 |
| 100 µs | 340 | 157 | 209 | 5.7 | 5.4 |
| 300 µs, and 1 ms for the workers | 368 | 184 | 240 | 7.2 | 6.8 |

That is for a node that is short of processors. [On 16 quiet cores](sparing-the-device.md#the-first-trial) it changed neither the rate nor the tail.

Hashing a block's pages while its last ones are read was passed over again. Without an interface for reads that end one by one, it would drain the device's queue at each round, to hide 2 ms.

## Processor time

Outside the sealer a transfer takes 30 to 35 µs. A third of the tree's part is SHA-256, whose kernel has within 4% of the fewest instructions that the rounds allow. Nothing else has 1.5 µs.

| Change | By itself |
|---|---|
| XXH3 through the library's dispatcher. Its plain functions use only SSE2 | From 2.0% of the process to 1.3%, in profiles of different runs |
| The majority function in one instruction | 128 of a node's 3,350 vector operations, by count |
| The evictor fetches whole buckets ahead, and skips entries with no heat | Under uniform traffic, 4.1 and 3.5 µs fell to 3.4 and 2.7 |
| Leaves are hashed from one buffer. It used to outgrow its reserve, and be copied, in every batch | It was a tenth of all bytes allocated. Its time was not measured |
| A scalar is cut into columns eight bits at a time | It was 0.5 µs a transfer in blocks of 150 |

Together they are about 1.5 µs. **The goal of 35 is missed,** and needs a sealer that costs almost nothing.

In blocks of 150 a transfer took 100 µs beside the sealer: 40 for the tree, 17 for certificates, 15 for the syncs and 6 for compression. That is 1.5 cores, and sealing and merging decide the rest.
A comb with signed digits and a larger table for the base point would save 2.5 µs, and was not built.
