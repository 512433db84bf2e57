# Running on separate machines

Everything had passed on one machine. These are the runs on rented VMs, in order, with the failed
ones. The current figures are in [the manual](../docs/network-runs.md), with their commits. All of this was measured, unless it says
"reasoned".

## Every connection took 3 to 5 seconds

On the first four-validator network, `cluster up` timed out although the logs said `serving`, `status`
heard nobody, and clients waited 5 s for their first answer. The hosts were named in /etc/hosts and no
DNS server answered. gRPC's own resolver asks DNS anyway and waits. Loopback addresses had hidden it.
With the system's resolver the same network served in 3 s, so the program now selects that one.

## 300 nodes never started

On five 8-core VMs the nodes were not serving after 100 s. Each host held 135,000 sockets where 15,000
are needed, and was spending its time in libcrypto. A starting node asks all 120 validators, so a host
has about 7,000 TLS handshakes to make, which is several seconds of its CPU. An attempt was given up
after 2 s and made again, so few ever finished. A network that lost all power would do the same.

| Option | Result |
|---|---|
| Bound the dials in flight | Reasoned only: silent peers would hold the slots, just when a quorum is hard to reach |
| Give an attempt 30 s, and leave dead routes to TCP's 2 s limit on unacknowledged data | All 300 serve in 11 s. A healed partition still resumes within 2 s. Chosen |

## Two cores are barely enough for small networks

Four validators on 2-core VMs missed 100 ms at 15,000 tx/s: p99 was 172, 102 and 86 ms in three
successive 20 s runs. The VMs were 85 to 95% busy, half of it in the kernel, on 2,000 flushes a second
to a virtual disk. The guess that a loop device under the data was to blame was wrong: without it the
median fell from 36 to 18 ms but p99 was 205 to 410 ms, because the stub cut blocks faster and one VM
fell behind. At 120 validators the stub cuts only 42 blocks a second, and the same VMs have room.
The first 25 s are slower at every size. We put that down to first reads of each bucket, which [proved
right](#a-cold-start).

An earlier build, measured without a warm-up, saturated at 110,000, 107,000 and 115,000 tx/s with 4,
16 and 64 validators. Its p99 at 15,000 tx/s was 205, 244 and 290 ms.

## Mistakes in the harness

- Nine of the 120 VMs could not be had, so nine validators shared larger ones.
- The first run on a really full file system passed unseen, because its output was cut off. The second began before one of the other validators was up, so losing the victim left no quorum and commits paused for 1.9 s. The third is the one reported.
- `host_faults.py` first took every member in `cluster status` for a local one. Four faults in five were aimed at other hosts, did nothing, and left 470 false `crash` notes. Each of those named a member of another host, and they were removed before the check. That is the run with 150 faults.
- It then tried to corrupt the vote log of followers, which have none. Each such follower was struck no more, in the second and third runs.
- `chaos observe` sized its final comparison by its own transactions, not the ledger's, so beside `load` it set out to stream the whole ledger from all 120 nodes. It was still at it when the nodes were stopped, and later met a new network at the same addresses. The record was cut at the moment of stopping. The checker then failed `convergence` 24 times and nothing else. The ten that it listed were all nodes that had not streamed their history. The sizing is fixed, but that run was not repeated.

## Clients starve on machines that are too weak

To get more minutes of faults, four 300-node networks ran at once, each on 18 VMs of 2 cores. Within
75 s all four had stopped acknowledging, and they stayed so until they were ended at five minutes.
Those records were not checked. Commits went on at about one a second. In one, the stubs had ordered
800,000 transactions for 5,000 acknowledged, and 30 to 40 versions were under way. That is longer than
any client waited, so every submission was retried and ordered again. The stub had also sent 6 GB,
most of it, by our arithmetic, answers to validators that asked for blocks which were still on their way.

The queues had just been bounded by time as well as size, in "Bound the ordering queues by time as well as size", which that build lacked.
We reran with it, and tried two additions at the stub. Each variant had one 200 s run under about 370 faults, on its own machines.

| Variant | Backlog cleared after | p99 | Longest pause |
|---|---|---|---|
| Queues bounded by time | 85 s | 51 s | 9.2 s |
| And a window that starts at 1 MiB, and grows only while acknowledgements are prompt | 45 s | 31 s | 4.2 s |
| And at most 10 MB/s of answers to requests for blocks | 35 s | 22 s | 3.6 s |
| And both | 40 s | 16 s | 4.1 s |

None starved. The additions look better, but they were not kept: the machines differ by as much as the
variants do, and nobody has measured what they cost flat out. [Another design](overload.md) replaced them.

The checker found four `no-crash` violations in these four records, and nothing else. All four nodes
had logged a clean stop by `chaos collect`, which we began while `host_faults.py` was still running.

## The last check

The sixth run of 300 nodes on five machines was of commit 3fbcbaf: 150 s, 242 faults, 181,785
transactions and no violation.

## A cold start

Four validators had two cores each of one machine, 5 million accounts and a block every 24 ms. The load
of 15,000 tx/s began as soon as they served. One run each:

| Seconds | Page reads a second | Cores | p99 | With the pages read ahead |
|---|---|---|---|---|
| 0 to 2 | 12,200 | 0.99 | 102 ms | 3,400 reads, 1.20 cores, 43 ms |
| 4 to 6 | 6,500 | 0.72 | 43 ms | 105, 0.47, 13 ms |
| 8 to 10 | 4,200 | 0.60 | 30 ms | 103, 0.45, 13 ms |
| 20 to 22 | 1,500 | 0.49 | 26 ms | 101, 0.45, 18 ms |

So it was the first read of each bucket, and a thread now reads them all in runs, if they fit. Doing that
before serving would have spared the first two seconds as well, but would lengthen every restart.

## What a block costs a small node

120 validators on 16 cores and one disk, with 220 transfers a block, spent 19 ms of CPU each on a block:
5.6 on the certificate's signatures, about 8 in the kernel writing and syncing 25 files, and 2 on links.
Execution and hashing were under 2. Nearly every validator was also reminded of every block.

With [no repeated work](overload.md), 300 nodes on 16 cores hold 1,100 tx/s
with the stub's own cadence, a block every 350 ms, where they had needed 1.5 s on 32 cores. The disk is
now the limit, at about 45,000 writes a second: a file that grows costs several for each sync.
Those runs had a faster check of signatures, which was later taken out again.

## No machines

None of that could be repeated on separate machines before 0.2.0, since none could be rented at the time.

## 120 validators, three more times

The whole sequence ran on three builds, each validator on a 2-core VM of its own. The last two shared one set of
machines. The checker found no violation in any of the three records, and all were complete. 0.1.0's figures
had nine validators on shared VMs, and a record that was cut short.

| | 0.1.0 | 0.2.0 | b95f1e4 | 21f47bc |
|---|---|---|---|---|
| Just started: ordered to committed p99, ms | 172 | 86 | 86 | 86 |
| Warm | 61, 86 | 72, 72, 72 | **102** | 72 |
| 39 machines lose power: longest pause in ms, and slowest back in s | 164, 24.8 | 179, 10.9 | 146, 15.0 | 202, 12.5 |
| 39 torn power cuts | 143, 24.5 | 114, 13.2 | 174, 13.2 | 165, 12.7 |
| Three sites, and 39 lose power | 247, 22.3 | 295, 14.6 | 260, 14.9 | 294, 15.8 |
| Ten empty disks | | | 74, 13.1 | 113, 13.0 |
| The stub's machine is lost: pause, ms | 1,118 | 1,162 | 1,351 | 958 |
| First acknowledgement after a partition began to heal, s | under 1.8 | 1.3 | 1.0 | 1.0 |

0.2.0 also came back within about 1.3 s from a partition of 45 s, so reconnection does not back off with time.

The 102 ms is the upper bound of a bucket that starts at 86, so it may or may not have met the goal. I took it for a
cost of [22 writers on two cores](small-commits.md), and ran both builds in turn on those machines, 35 s each:

| Ordered to committed, p50 and p99 in ms | First | Second | Third |
|---|---|---|---|
| 0.2.0 | 43, 72 | 43, 61 | 51, 86 |
| b95f1e4 | 36, 51 | 43, 72 | 43, 72 |

That guess was wrong. The machines drift by more than the builds differ: the clients' median went from 75 to 100 ms
over those six runs, under either build.

## Saturation by size

| Thousand tx/s flat out | 4 | 16 | 64 | 120 | Fall from 4 to 120 |
|---|---|---|---|---|---|
| 0.1.0 | 121 | 129 | 124 | 127 | None |
| 0.2.0 | 155 | 157 | 146 | 143 | 8% |
| 21f47bc | 163 | 148 | 137 | 126 | **23%** |
| The same, on another draw of the machines | 138 | 150 | 134 | 136 | 1% |
| And on a third | 141 | 149 | 141 | 135 | 5% |

The first round of 21f47bc missed the goal of 20%. I then ran two more, having decided to publish all three and their
median. Four validators are as fast as the third-best of the four VMs that they draw, so that column varies the most.
At 15,000 tx/s the small networks' p99 is now 26 to 51 ms, where 0.1.0 had 244 and 487 ms.

## 300 nodes on five machines

All offered 1,100 tx/s under every kind of fault, by `chaos strike`. The first had `--gap 4s`, and the rest 2 s.

| Commit | Seed | Seconds | Members struck | Acknowledged tx/s | Longest pause | Result |
|---|---|---|---|---|---|---|
| 0.2.0 | 10100 | 900 | 3,569 | 1,100 | 19.0 s | No violation |
| 0.2.0 | 10110 | 1,500 | 9,066 | 1,100 | 21.4 s | **Failed:** `commit-point` 39 |
| 76e2a29 | 10120 | 1,200 | 7,453 | 1,098 | 28.9 s | **Failed:** `commit-point` 1 |
| 9dfb8fd | 10110 | 1,500 | 9,168 | 1,100 | 19.5 s | No violation |
| b95f1e4 | 10130 | 1,500 | 9,145 | 1,088 | 23.4 s | No violation |
| 21f47bc | 10140 | 1,800 | 10,957 | 1,100 | 25.3 s | No violation |
| 21f47bc | 10150 | 1,500 | 9,025 | 1,088 | 25.6 s | No violation |
| 442109d | 20100 | 1,400 | 8,456 | 1,096 | 20.7 s | No violation |
| 442109d | 20110 | 1,400 | 8,643 | 1,099 | 22.7 s | No violation |

Both failures were [one bug in rewriting the marker](overall-marker.md#tearing-the-copy-that-was-adopted), on five nodes
in all. The second run began before the first had been traced. The fix is in 9dfb8fd, which repeated the first
one's seed and options. The hour was first met at 21f47bc, with its two runs and one on a single machine.
The last two runs, which are the manual's, were side by side on separate machines.

## A slowdown that was not there

From b95f1e4 on, those runs cut 15 to 25% fewer blocks than 9dfb8fd's, and the clients' median wait doubled. I suspected
the validators' polling of their peers, the stubs' appeals or the readers' budgets, all new since then. But the seeds and
the hours differed too, and a 120-validator network was on the same hosts for part of the time.

So two networks of 300 ran side by side, one on each build, with the same seeds and blackouts. The builds then changed
machines. `taskset` took cores away to starve them. These runs were only timed: their disks were not collected or checked.

| Cores a host | Seconds | Versions, 9dfb8fd | 21f47bc | Median wait in ms, 9dfb8fd | 21f47bc |
|---|---|---|---|---|---|
| 8 | 240 | 1,058 | 1,073 | 242 | 227 |
| 5 | 300, twice | 1,271, 1,260 | 1,244, 1,250 | 267, 282 | 305, 277 |
| 3 | 300, twice | 1,079, 1,042 | 1,070, 1,057 | 1,515, 1,667 | 1,520, 1,558 |

The builds cut the same number of blocks to within about 2%, however starved. On that day's hosts three cores gave waits like those that
eight had given the day before, so the machines had made the difference.

## 120 validators after the requests were bounded

That change touched every call and the size of each connection's reads, so the sequence ran again at 92451bd. The checker found no
violation in its 14,946 versions. The manual has seven of its rows, and 21f47bc's are in the table above.

The other two were mistimed, because the faults ran on a clock and the load's audit took 19 s across the sites. So 39 machines lost
power 4 s before the next load began, and ten disks were emptied 2 s before the last. The recorder's 200 tx/s covered both moments.

| Run | Rate | Longest pause | Serving again, median and slowest | Ordered to committed, p50 and p99 |
|---|---|---|---|---|
| Three sites, while 39 are down and come back | 14,981 | 146 ms | 9.1 s, 14.9 s | 122, 244 ms |
| Ten sync from empty disks | 14,969 | 60 ms | 8.5 s, 13.9 s | 43, 2,317 ms, counting the ten that were catching up |
