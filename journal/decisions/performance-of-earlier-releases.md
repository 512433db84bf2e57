# Performance of earlier releases

These are the figures that release 0.3.2 published. Its benchmark gave the engine 137 MiB more of 1 GiB than a validator has.

## Method

Virtual machines with an AMD EPYC (Zen 3), held to 16 cores, on ext4 over a virtual disk.
**`fio` gave 140,000 to 188,000 random reads of 4 KiB a second** between the runs. The goals are for a
disk that gives 125,000.

Accounts have names of 64 random hex digits, which hold as much as a real address. *Large* is 100
million accounts in 1 GiB, and *cached* is 10 million in 8 GiB. The memory is a control group's limit.
Traffic is Zipf transfers in blocks of 2,000, unless said. Nothing is pruned. Each figure is the median
of three runs, with the worst in brackets.

*Format 2* stands for the default stores up to release 0.3.2. *The draft* is the
[state layout](../../docs/design/state-layout.md) that every node now has.

A large state is loaded once and ages from run to run. Its runs last 8 to 12 s after 6 s of warm-up.
The draft learns its hot keys from traffic, and reloads them for 10 to 15 s after each start, so it
first gets 90 s of Zipf traffic, and then 20 s of warm-up for each run.

The benchmark signs for the 80 absent validators by a shortcut. The signatures are valid, and cost the
node as much to check as any. It also compresses each block as a stub would, and the node expands it. The figures below are from before it did that.

## One node

| Measure | Goal | Format 2 | The draft | |
|---|---|---|---|---|
| **Large, p99 within 100 ms** | 200,000 tx/s | **30,000** at p99 89 (92) ms | 120,000 at p99 96 (115) ms | missed |
| Large, flat out, tx/s | | 81,400 (68,600) | 142,000 (132,000) | |
| Processor time for a transfer, flat out | 40 µs | 121 (128) | 67 (70) | missed |
| Disk reads for a transfer | 0.55 | 0.86 (0.88) | 0.63 (0.63) | missed |
| Bytes written for a transfer | 900 | 4,850 (5,360) | 1,260 (1,310) | missed |
| Large, uniform | 50,000 tx/s at p99 100 ms | 36,500 (36,400) flat out | 51,500 (49,000) flat out, at p99 556 ms | missed; no paced run |
| Large, 15,000 tx/s in blocks of 150 † | p99 20 ms, 2 cores | 35 (37) ms, 3.2 cores | 34 (34) ms, 2.5 cores | missed |
| Cached, blocks of 20,000, two runs † | 1,500,000 tx/s | 471,000 and 446,000 | 580,000 and 500,000 | missed |
| Peak memory, large, the worst run | 1,024 MiB | 948 | 994 | met |
| Opening after a clean stop, large | | 0.6 (0.6) s | 1.1 (1.2) s | |
| Proof at the newest version, large, p99 | 2 ms | 0.24 (0.38) | 0.22 (0.29) | met |
| Proof at an older version, large, p99 | 250 ms | 15 (18) | 19 (20) | met |

The draft's main number holds by its median only, and it did not keep up with 140,000 tx/s. Format 2
at 40,000 tx/s had a p99 of 102 and 103 ms †.

† On another such machine, and with a somewhat larger cache than today's, which let the large case
overrun its memory.

### Against release 0.3.0

What the fixes since then cost, on another such machine, with format 2 and the two taking turns. Each difference is within
the spread of the runs. A node with stores in `storage.paths` also takes one more sync for each commit, which these runs do not have.

| Measure | Release 0.3.0 | This release |
|---|---|---|
| Large, flat out, tx/s | 71,700 (58,100) | 69,400 (61,500) |
| Large, p99 at 30,000 tx/s, ms | 86 (97) | 87 (91) |
| Cached, flat out, tx/s | 453,000 (441,000) | 452,000 (438,000) |
| Peak memory, large, MiB | 909 | 905 |

### Shorter names

**In a small memory, format 2 is a fifth slower than release 0.2.0 on shorter names.** It leaves more
of the bound unused and reads more, so the likely cause is its smaller cache. These runs are of 30
million accounts in 384 MiB, flat out for 6 s after 4, taking turns. Format 2 ran on release 0.3.0,
whose benchmark gave it 38 MiB more cache than today's does at this bound. The large case has not been measured on these names.

| Names | Format 2, tx/s | Reads/tx | Peak MiB | Release 0.2.0, tx/s | Reads/tx | Peak MiB |
|---|---|---|---|---|---|---|
| Numbered | 104,000 (104,000) | 0.71 | 281 | 133,000 (131,000) | 0.52 | 314 |
| 40 hex digits | 61,100 (47,400) | 1.18 | 339 | 76,000 (68,100) | 0.90 | 371 |

### Not measured here

The goals through gRPC are in [network-runs.md](../../docs/evidence/network-runs.md).

These goals have no measurement on long names: blocks of 150 with uniform traffic or with proof reads,
large records, a state as deep as the target's, a run of 30 minutes, and the large case without io_uring.

## Against other stores

Flat out, with the systems taking turns. Commonware does less: it keeps only the state, and no old
versions. In the large case it gets 7 GiB. [bench/README.md](../../bench/README.md) lists the differences.
The goal is twice Commonware's rate in every round. † applies to this whole section.

| Large | tx/s | p99 ms | Reads/tx | Written B/tx | Cores | Peak MiB | ÷ Commonware, by round |
|---|---|---|---|---|---|---|---|
| Format 2 | 70,900 (67,100) | 471 (483) | 0.81 | 4,320 | 9.4 | 1,019 | 1.0, 0.8, 0.9: missed |
| The draft | 140,000 (128,000) | 215 (237) | 0.61 | 1,220 | 9.3 | 1,029 | 1.6, 1.5, 2.0: missed |
| Commonware QMDB | 83,400 (75,600) | 33 (37) | 0.65 | 411 | 2.0 | 5,442 | |
| Release 0.2.0 | 46,600 (42,400) | 604 (842) | 1.87 | 4,120 | 6.2 | 1,000 | |

The disk held only three of these, so 0.2.0 took its turns afterwards, with format 2 at 64,400 (46,900).

The cached case has two runs of 5 s, after 2 s of warm-up, on freshly loaded state. Both are shown.

| Cached | Blocks of 2,000, tx/s | ÷ Commonware | Blocks of 20,000, tx/s | ÷ Commonware |
|---|---|---|---|---|
| Format 2 | 513,000, 407,000 | 2.3, 2.0: met | 471,000, 446,000 | 1.1, 1.0: missed |
| The draft | 611,000, 500,000 | 2.7, 2.5: met | 580,000, 500,000 | 1.3, 1.1: missed |
| Commonware QMDB | 225,000, 199,000 | | 446,000, 445,000 | |
| Release 0.2.0 | 152,000, 122,000 | | 175,000, 184,000 | |

Commonware has the lower latency throughout, and uses 2 cores where Tallyfold uses 9 to 15.

![Throughput against p99 in the large case](throughput-p99.svg)

The plot has the two formats' runs from *One node*, and the other two systems' from this section.

## Measured by release 0.2.0

Everything in this section was measured on release 0.2.0 with numbered names, which pack far better
than real addresses, and has not been repeated. That release's main figures, and its comparison with
RocksDB and NOMT, are in [the journal](comparison.md#what-release-020-published-on-numbered-names).

### Large records

Overwrites of 30 million records of 512 bytes in 512 MiB, flat out for 12 s.
The goal is twice the RocksDB layout. Tallyfold's peak was 509 MiB.

| Traffic | Tallyfold tx/s | p99 ms | Reads/tx | RocksDB layout tx/s | Reads/tx | Ours ÷ it |
|---|---|---|---|---|---|---|
| Zipf | 122,000 (112,000) | 92 (107) | 0.35 | 30,300 (25,900) | 3.6 | 4.0 |
| Uniform | 65,400 (62,000) | 168 (177) | 0.89 | 11,900 (11,200) | 9.2 | 5.5 |

### Two cores

A million accounts at 15,000 tx/s, on an otherwise idle machine. Each figure is the median of five runs
on fresh data, with the worst in brackets. The ext4 with a journal was on a loop device.

    taskset -c 0-1 build/tallyfold bench --data /fast/small --accounts 1000000 --memory 4GiB \
        --block 150 --rate 15000 --seconds 10

| ext4 | Block | p50 ms | p99 ms | Cores |
|---|---|---|---|---|
| No journal | 150 | 8.8 (18.9) | 29 (47) | 1.33 (1.62) |
| No journal | 350 | 13.7 (15.3) | 21 (23) | 0.80 (0.95) |
| Journal | 150 | 12.1 (14.2) | 30 (40) | 1.36 (1.40) |
| Journal | 350 | 14.6 (15.1) | 23 (25) | 0.81 (0.87) |

A node syncs all 22 stores at once. One with at most two threads and a memory bound under about
660 MiB syncs six at a time, which saves 16 threads and makes each commit slower.

### Other work

`bench/wide.py`, in 256 MiB, on the machine of the large records. Wall seconds, the
worse of two runs. A command's start and stop, 0.06 s or more, are included. Old balances and statements were timed without their check against the root, with which they cost about as much as old proofs.

| Work | Small size | Small | Ten times that |
|---|---|---|---|
| `replay`: opening accounts | 200,000 | 0.47 | 4.7 |
| `replay` of the same file again | | 0.29 | 0.81 |
| `verify` of them | | 0.24 | 1.05 |
| Backup, and restore, of their snapshot | | 0.24, 0.20 | 0.74, 0.64 |
| Backup, and restore, of their history | | 0.38, 0.77 | 0.97, 9.5 |
| `replay`: values of 1 MiB | 30 | 0.34 | 2.3 |
| `verify`, backup and restore of them | | 0.22, 0.18, 0.22 | 1.6, 0.88, 0.82 |
| `replay`: putting, and deleting, values of 200 bytes | 50,000 | 0.18, 0.24 | 1.4, 1.6 |
| `replay`: blocks of 1 | 1,000 | 0.30 | 1.8 |
| `verify`, backup and restore of them | | 0.14, 0.25, 0.21 | 0.80, 0.85, 1.3 |
| `replay`, and `verify`: blocks of 100,000, after one of opens | 1 | 0.40, 0.18 | 1.9, 0.75 |
| `submit` to one validator, numbered | 70,000 | 0.53 | 4.8 |
| The same with `--as-blocks`, one at a time | 125 blocks | 1.3 | 13 |
| 200 reads of 100 old balances | 100 versions | 1.3 | 1.3 |
| 200 old proofs, checked in Python | 100 versions | 1.3 | 1.8 |
| Statements, and the same after a restart | 1,000 lines | 0.04, 0.38 | 0.39, 1.7 |
| The stream, to Python, which takes most of the time | 20,000 transfers | 0.38 | 3.8 |
| Pruning all but 10 versions, in the background | 125 versions | 0.77 | 5.4 |
