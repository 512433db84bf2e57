# Comparing with the peers and the RocksDB layout

## The problem

The goal is twice the speed of the best authenticated store, and a ratio is only worth as much as
the care given to the other side. [bench/README.md](../../bench/README.md) says what each system does.

## Setting up the peers

Tried on a shared machine, 16 cores, Zipf, blocks of 2,000, one run of 3 s each, so only large
differences mean anything.

| Peer and state | Setting | tx/s |
|---|---|---|
| NOMT, 3 million accounts, cached | 16 commit workers, warm-up of paths on | 44,800 |
| | warm-up off (its default; kept) | 47,800 |
| | 8 io_uring instances instead of 3 | 44,500 |
| | 4 commit workers | 35,400 |
| NOMT, 10 million accounts, 120 MiB of caches | two thirds for tree pages (kept) | 17,200 |
| | the same with warm-up on | 15,500 |
| | two thirds for value leaves | 16,400 |
| Commonware, 3 million accounts, cached | 16, 8 (kept), 4 threads | 319,000, 333,000, 351,000 |

- NOMT is bound by its writes: a durable commit rewrites a 4 KiB tree page and a 4 KiB value leaf
  for nearly every key, 17 to 28 KB a transfer. It is made for far larger blocks than 2,000.
- Commonware only appends, so it is the peer to beat. It keeps about three cores busy. Each block's
  sync overlaps the next block, and its log is pruned when it opens, outside the measurement.
- Neither fits the large case's 1 GiB. NOMT held 555 MiB with its caches at the least, and
  Commonware's index has an entry for every key. They get that memory on top.
- LayerZero's QMDB: `cargo info qmdb` finds no such crate, so there was nothing published to build.

A wrong guess: loading keys in ascending order, which suits NOMT, made Commonware's load of 100
million accounts crawl (1.5 GB in 16 minutes). Its ordered index looks for each new key's successor
through every empty partition ahead, and there are 16 million. A thin spread of keys now goes first.

## Method

An otherwise idle virtual machine with 32 cores of an AMD EPYC, ext4 on a virtual disk, and each
run held to 16 cores by `bench/compare`. Blocks of 2,000 unless said. The runs are short: 6 to 10 s
after 2 to 4 s of warm-up, on freshly loaded state that ages from run to run. Each figure is the
median of three runs, with the worst in brackets. The systems of one table took turns on one
machine, unless a row says otherwise. The disk differs from one such machine to the next: NOMT's
cached Zipf rate was 27,000 to 31,000 on another.

## First comparison

Cached, at bb1f78a, flat out. NOMT ran on another machine of the same kind.

| System | Zipf tx/s | p99 ms | Uniform tx/s | p99 ms | Written, B/tx |
|---|---|---|---|---|---|
| Tallyfold | 317,000 (299,000) | 85 (92) | 272,000 (256,000) | 100 (108) | 400, 480 |
| Commonware | 186,000 (178,000) | 15 (16) | 144,000, one run | 20 | 380, 560 |
| NOMT | 21,400 (19,000) | 121 (125) | 15,100 (14,300) | 165 (192) | 16,800, 23,300 |

That was 1.7 times Commonware, short of the goal, with Tallyfold on 10.7 cores.

Large, at d9a9452, flat out. NOMT ran on another machine of the same kind.

| System | Zipf tx/s | Reads/tx | Written B/tx | Uniform tx/s | Reads/tx | Written B/tx |
|---|---|---|---|---|---|---|
| Tallyfold | 94,900 (90,400) | 0.69 | 1,800 | 47,600 (42,500) | 1.71 | 3,100 |
| RocksDB layout | 20,600 (17,700) | 4.6 | 10,300 | 9,260 (8,840) | 9.8 | 13,900 |
| NOMT | 14,000 (14,000) | 1.61 | 21,200 | 9,920 (9,710) | 3.12 | 27,700 |

At 90% of its own rate flat out, Tallyfold's p99 was 109 (116) ms on Zipf and 149 (203) ms on
uniform traffic. It slowed as the state aged: 107,000, 94,900, then 90,400 on Zipf. Loading 100
million accounts took 41 s and 4.8 GB, and 73 s and 15.6 GB in the RocksDB layout, with three loads
running at once. Commonware was killed for want of memory at 4 GiB, so it now gets 7.

## Second comparison

At 175b958, after execution was overlapped with the tree update. These runs called the programs directly under
`taskset`, with no control group, and their peak memory was within the case's. Every run, in order:

| Run | tx/s | p99 ms |
|---|---|---|
| Tallyfold, cached | 388,019, 442,809, 365,951 | 75, 70, 77 |
| The same, blocks of 20,000 | 840,051, 847,576, 807,838 | 109, 105, 109 |
| Commonware, cached | 216,878, 193,348, 208,109 | 14, 15, 14 |
| RocksDB layout, cached | 91,754, 92,567, 92,415 | 375, 349, 433 |
| Tallyfold, large | 120,868, 112,648, 106,027 | 254, 283, 281 |
| The same at 80% of that rate | 95,940, 88,992, 84,068 | 61, 103, 90 |
| Large, uniform, with proof reads | 41,134, 35,854, 33,938 | 661, 816, 777 |
| Large, 15,000 tx/s in blocks of 150 | 14,957, 14,964, 14,958 | 24, 25, 28 |

The RocksDB layout's cached runs read 0.34, 0.17 and 0.004 pages a transfer, compactions included,
with no effect on the rate.

Large records at half scale, at 0a1fb4e: Tallyfold did 69,845, 67,715 and 65,679 tx/s on Zipf, and
40,836, 40,151 and 42,881 on uniform traffic, within 215 MiB. The RocksDB layout slowed as its
compactions built up: 22,890, 18,336 and 16,541, and 11,909, 9,790 and 8,791.

Not measured: large records at full size, Commonware on the large case, and long runs on aged state. One attempt
at the first two ran out of time while it was setting up. Scaled down to 31 million accounts, with
no memory limit and on a very busy machine, Commonware did 12,500 tx/s in one run of 2 s.

## The missing figures

At fa03811, the first time that `bench/compare` ran every system, each within its control group. One
run of 6 s each, Zipf, flat out. `fio` gave 148,000 to 166,000 reads a second on that machine.

| System | Cached tx/s | Large tx/s | Large reads/tx | Large peak MiB | Loading 100 million |
|---|---|---|---|---|---|
| Tallyfold | 401,000 | 118,000 | 0.68 | 940 | 103 s, 4.9 GB |
| Commonware | 230,000 | 82,500 | 0.62 | 5,118 | 162 s, 14.0 GB |
| RocksDB layout | 100,000 | 22,100 | 4.51 | 635 | 148 s, 15.6 GB |
| `first-cluster` | 99,000 | 22,100 | 4.24 | 905 | 140 s, 15.6 GB |
| NOMT | 20,900 | 14,200 | 1.81 | 1,055 | 672 s, 8.3 GB |

The five loads ran side by side. A second run of Commonware, 15 s after 10 s of warm-up, gave 82,100
tx/s with a peak of 5,427 MiB, so a short run does not flatter or starve it. The 12,500 tx/s seen on
the busy machine had misled us: Commonware is the peer to beat in the large case too, and we had 1.4
times its rate, not five.

NOMT's load was slow because a batch of ascending keys falls to one of its 16 workers. A batch now
takes a narrow run from each 64th of the keys.

`cargo info qmdb` still finds no crate.

## Large records at full size

At e9612ab: 30 million records of 512 bytes in a control group of 512 MiB, flat out, 12 s after 3 s of
warm-up, on a machine whose disk gave 169,000 to 175,000 reads a second. Every run, in order:

| Traffic | Tallyfold tx/s | Peak MiB | RocksDB layout tx/s |
|---|---|---|---|
| Zipf | 129,722, 112,400, 121,510 | 493, 493, 491 | 31,636, 30,258, 25,936 |
| Uniform | 67,555, 61,998, 65,397 | 509, 499, 503 | 12,276, 11,249, 11,922 |

That left only 3 MiB of the bound unused. NOMT's load of 100 million accounts, in the new order and beside
the builds, took 189 s.

## Long runs, at bcb5eb4

The medians are in [docs/evidence/performance.md](../../docs/evidence/performance.md). Both machines turned out to be Zen 3,
and a large transfer took 84 µs of processor at 150,000 tx/s, against 48 µs in a trial on the development
machine, which has AVX-512. That may be why 150,000 missed its p99, but no quiet machine with AVX-512 was
measured. The virtual processors waited for their host for 49 s in all during the main number's runs, 384 s
during the large comparison and 111 s during the cached one. No run was repeated. Every run, in order:

| Run | Thousands of tx/s | p99 ms |
|---|---|---|
| Large, offered 150,000 | held | 164, 108, 1,065 |
| Then 100,000 | held | 79, 75, 84 |
| Then 125,000 | held | 98, 98, 87 |
| Large, Tallyfold flat out | 173, 189, 90 | 189, 172, 822 |
| Commonware | 93, 76, 67 | 34, 37, 56 |
| RocksDB layout | 25, 23, 11 | 1,013, 1,216, 2,582 |
| `first-cluster` | killed, 20, 16 | 1,373, 1,797 |
| NOMT | 14, 14, 9.5 | 168, 162, 256 |
| Cached, Tallyfold | 583, 530, 558 | 111, 118, 115 |
| Commonware | 180, 191, 200 | 16, 16, 15 |
| RocksDB layout | 92, 86, 90 | 775, 793, 602 |
| `first-cluster` | 85, 85, out of time | 414, 401 |
| NOMT | 18, 16, 19 | 148, 162, 144 |

## What release 0.2.0 published, on numbered names

Virtual machines with an AMD EPYC, held to 16 cores, on ext4 over a virtual disk. *Cached* is 10 million
accounts in 8 GiB, and *large* is 100 million in 1 GiB. The memory is a control group's limit. Traffic
is Zipf transfers in blocks of 2,000, unless said. Each figure is the median of three runs, with the
worst in brackets. The state is loaded once and ages from run to run.

*One node* and *Against other stores* are at commit bcb5eb4, each on its own Zen 3 machine, which has no AVX-512. Their
hosts had other tenants, who took processor time during the main number's runs and the comparison.

The benchmark signs for the 80 absent validators by a shortcut. The signatures are valid, and cost the
node as much to check as any.

### One node

`bench/goals`. Large runs last 30 s after 12 to 20 s of warm-up, and cached ones 20 s after 3.
**`fio` gave 141,000 to 185,000 random reads of 4 KiB a second on this disk.**

| Measure | Goal | Measured | |
|---|---|---|---|
| **Large, p99 within 100 ms** | 150,000 tx/s | **125,000 tx/s** at p99 98 (98) ms | missed |
| Large, offered 150,000 tx/s | | Rate held, at p99 164 (1,065) ms | |
| The same on a third such machine, whose host was quiet, at 49397e7 | | Rate held, at p99 98 (110) ms and 0.32 reads. 0.1.0, taking turns, managed 113,000 (106,000) | met by the median only |
| Large, offered 100,000 tx/s | | Rate held, at p99 79 (84) ms | |
| Disk reads for a transfer, at 125,000 | 0.7 | 0.35 (0.35) | met |
| Large, aged by two minutes of uniform traffic, flat out | | 146,000 (144,000) tx/s at p99 224 (224) ms, 0.43 reads | |
| Large, uniform, one proof read a transaction | 30,000 tx/s | Rate held, at p99 117 (122) ms | rate met, 100 ms missed |
| Cached, blocks of 20,000, flat out | 1,000,000 tx/s | 1,184,000 (1,055,000) tx/s at p99 177 (179) ms | met |
| Cached, offered 500,000 tx/s | | Rate held, at p99 48 (56) ms | |
| Large, 15,000 tx/s in blocks of 150 | p99 20 ms, 2 cores | 27 (29) ms, 2.5 (2.7) cores | missed |
| Lasting disk growth for a transfer, large | 500 bytes | 251 (252) bytes | met |
| The same in blocks of 150 | | 641 (655) bytes | |
| Large, uniform, flat out for 10 s | | 66,100 (64,400) tx/s | |
| Disk reads for an account update in those runs | 1.2 | 0.61 (0.61) | met |
| Proof at the newest version, large, p99 | 2 ms | 0.22 (0.33) ms | met |
| Proof at an older version, large, p99 | 250 ms | 24 (32) ms | met |
| Opening after a clean stop, large | | 1.1 (1.3) s | |
| Peak memory, large, the worst of these runs | 1,024 MiB | 962 MiB | met |

The goals through gRPC are in [the runs of earlier releases](network-runs-of-earlier-releases.md#four-validators).

| Miss | What limits it |
|---|---|
| The main number | The processor. At 150,000 tx/s nearly 13 of 16 cores are busy, and the disk gives a third of its reads, so any pause leaves a backlog that clears slowly |
| Uniform traffic's p99 | The median block already takes 87 ms. It and its proofs need 3,300 reads, which all come at once |
| Blocks of 150 | The cost of each block: checking 81 signatures is 23% of the processor's time, and the 22 syncs are 20% |

The large case depends on how well [pages pack](../../docs/design/state-layout.md), and the benchmark's numbered account
names pack well. Random names need more reads.

### Against other stores

`bench/compare`, with the systems taking turns, on a disk that gave 127,000 to 154,000 reads a second.
The peers do less: they keep only the state, and no old versions. In the large case they get more
memory, 7 GiB for Commonware and 1.75 GiB for NOMT. [bench/README.md](../../bench/README.md) lists the
differences. Flat out:

| System | Cached tx/s | p99 ms | Ours ÷ it | Large tx/s | p99 ms | Ours ÷ it | Goal |
|---|---|---|---|---|---|---|---|
| Tallyfold | 558,000 (530,000) | 115 | | 173,000 (90,000) | 189 | | |
| RocksDB layout | 90,200 (85,600) | 775 | 6.2 | 23,300 (11,100) | 1,216 | 7.4 | 5 cached, 3 large |
| `first-cluster` † | 85,400 (84,900) | 414 | 6.5 | 19,600 (15,600) | 1,373 | 8.8 | 5 cached, 3 large |
| Commonware QMDB | 191,000 (180,000) | 16 | 2.9 | 75,900 (66,900) | 37 | 2.3 | 2 |
| NOMT | 17,600 (15,900) | 148 | 32 | 14,100 (9,500) | 168 | 12 | 2 |

† The better and the worse of two runs. A third was killed at the memory limit in the large case, and
ran out of time in the cached one.

- **The large case's lead over Commonware is not a safe 2.** Round by round it was 1.9, 2.5 and 1.3. Every
  system's worst large run is from the third round, when the host was busy.
- Commonware has the lower latency, and uses 2 cores where Tallyfold uses 13 or 14.
- Flat out, `bench` keeps 24 blocks in flight in the cached case, in both layouts. That is worth about
  27% over the 12 of `first-cluster`, and lengthens the p99. The peers overlap at most a sync.
- Tallyfold ran for 15 s cached and 30 s large, and the others for 8 s and 10 s, all after 2 s and 10 s
  of warm-up.
