# A yardstick for the main job

**The problem.** `bench` gave a rate and a p99, and nothing on why. The study that found bursts of background I/O behind the p99
had to patch probes into twenty files, and short runs on young states had flattered earlier figures. Each speed change must be judged
by where a block's time goes, whose I/O the disk is doing, and what the disk could give, on an aged state with retention on.

## How I/O gets its purpose

A scheduler of background I/O will need the same answer for each call, so this was chosen with that in mind.

| Option | Verdict |
|---|---|
| A view of the disk for each purpose, whose files inherit it | Wrong answers. A log's segments, the pages and the sealed files are each opened once, and read by commits, clients, the sealer and the scrub alike |
| An argument on every read and write | Right, but it must pass through every store's interface and every embedder's `Disk`, and none of them has a use for it |
| The thread's name | The sealer merges and seals under one name, upkeep prunes and scrubs, and the workers serve everyone |
| **A scope on the thread, which a pool's loop carries to its workers** | Chosen. One line where each kind of work begins, and none in the stores. Linux gives I/O its priority the same way |

It is the engine's only `thread_local`. The simulation's fibers share one thread, so they hold a scope across each switch.
The innermost scope counts. So a marker that the sealer writes is the marker's I/O, as it must be for a scheduler: commits wait for that lock.
Work with no scope is `other`, which is the safe side, since nothing will delay it. Backups, serving peers and the cold volume's own threads have no scope yet.

## How stages are timed

The pipeline tells an observer when a version ends a stage, and only the benchmark sets one. A node pays for a test of an empty function.
The benchmark keeps 28 bytes a block. Each stage runs from the end of the one before, so the six add up to the latency, and no wait can hide between them.

The disk's own rate is taken on the node's page files, since `fio`'s own file gave up to a fifth more. It is taken after the node has stopped.

## What it costs, and the baseline

01231e9d (0.4.1) and 34698710 (this change, with the fixes before it) took turns four times on a machine that ran nothing else, on 16 cores of an AMD EPYC.
They shared one state: 100 million accounts of 64 digits in 1 GiB, Zipf, blocks of 2,000, keeping 10,000 versions. It was aged flat out for 400 s, to
about 47 million transfers, and had had 162 million at the end. Each turn was 50 s flat out, and then 70 s at 80,000 a second, each after a start and 20 s of warm-up.
Every run passed its checks of balances and proofs. The runs are in order.

| | 01231e9d | Median | 34698710 | Median |
|---|---|---|---|---|
| Flat out, transfers a second | 90,700; 100,600; 108,500; 106,300 | 103,400 | 99,600; 104,400; 116,600; 103,300 | 103,800 |
| Processor time for one, µs | 84, 83, 80, 82 | 82 | 88, 78, 77, 85 | 81 |
| Worst block, ms | 587, 619, 669, 574 | | 443, 678, 371, 678 | |
| At 80,000: p50, ms | 84, 57, 55, 61 | 59 | 70, 65, 59, 59 | 62 |
| p99, ms | 1,132; 1,139; 166; 260 | 696 | 651; 766; 1,462; 421 | 708 |
| Worst block, ms | 1,185; 1,190; 223; 315 | | 694; 868; 1,518; 448 | |
| Processor time for one, µs | 96, 84, 84, 91 | 87 | 88, 88, 88, 91 | 88 |
| Peak memory, the worst run, MiB | 805 | | 806 | |
| The disk's own reads a second, in thousands, after flat out | | | 129, 130, 152, 131 | 131 |
| The same, after 80,000 | | | 115, 138, 148, 152 | 143 |

**No cost shows.** The medians of rate and processor time are within 2%, and runs of one commit differ by up to a fifth, so a cost of a few percent would be hidden.
The p99s scatter too widely to compare. A run ends up to 3 s later, for the timing of the disk.

**Neither build holds 80,000 within 100 ms on this state.** Those runs are harsher than a steady one, though. The warm-up runs flat out, so they began with
661 to 772 versions unsealed, and ended with 79 to 252. When in the run the worst blocks came was not kept. The half-hour run has not been made.

Stage times, in ms, as medians of the four runs:

| Blocks | Queue | Read and hash | Execute | 22 syncs | Certificate | Marker |
|---|---|---|---|---|---|---|
| At 80,000, typical | 3 | 35 | 7 | 11 | 4 | 7 |
| At 80,000, slowest | **554** | **108** | 10 | 18 | 4 | 16 |
| Flat out, typical | 106 | 72 | 8 | 14 | 4 | 12 |
| Flat out, slowest | 254 | 156 | 11 | 23 | 4 | 20 |

I/O for a transfer, flat out, likewise:

| Purpose | Reads | Bytes read | Bytes written |
|---|---|---|---|
| Commit reads | 0.598 | 2,460 | |
| The 22 logs | | | 494 |
| Vote log, marker and pin | | | 150 |
| Checkpoints | 0.004 | 244 | 428 |
| Sealing | 0.008 | 1,629 | 198 |
| Merging | 0.003 | 522 | 134 |
| Pruning | 0.001 | 14 | 0 |
| Scrub | | 31 | |

- **Reads are the stage to fix.** In slow blocks at 80,000 they take three times as long, and the queue grows behind them. The other four stages come to under 50 ms even then.
- **The rate follows the disk's.** Commits got 46 to 48% of its own read rate in all four runs. At 0.598 reads a transfer, 131,000 reads would carry 219,000 transfers.
- **Background work reads as many bytes as commits do,** and writes more than they do.
- **A wrong guess: that 50 million transfers make a state aged.** Pruning wrote nothing until the last turn, at about 150 million. It then read 361 to 715 bytes a transfer, and
  wrote 169 to 275, so that the total at 80,000 rose from about 1,500 written to 1,840. `bench/long_run.py` therefore ages by 150 million. A shorter aging leaves that cost out.
