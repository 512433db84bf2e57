# Running on separate machines

Everything had passed on one machine. These are the runs on rented VMs, in order, with the failed
ones. The current figures are in [the manual](../../docs/evidence/network-runs.md), with their commits. All of this was measured, unless it says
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

## Ordinary links and sick machines

Three networks of 15 validators ran side by side on their own machines, so each row's three figures are in the same order of machines.
[The summary below](#sick-machines-before-040-in-summary) has the set-up. Build A is f64d90c, B is a draft of
[the stub's handover](stub-handover.md), and C is the handover as it was committed. Times are in milliseconds. Faults began about 5 s into a run.

| Run | Build | tx/s | Median | p99 | Longest wait | Longest pause |
|---|---|---|---|---|---|---|
| One site, healthy | A | 14,965; 14,970; 14,973 | 48; 46; 48 | 74; 72; 83 | 103; 97; 144 | 31; 30; 33 |
| The same | C | 14,962; 14,959; 14,970 | 51; 54; 50 | 82; 105; 82 | 130; 172; 154 | 43; 38; 42 |
| One slow disk | A | 14,960; 14,969; 14,965 | 47; 50; 51 | 72; 80; 84 | 391; 380; 295 | 50; 30; 39 |
| Three | C | 14,961; 14,964; 14,956 | 67; 66; 56 | 113; 120; 96 | 459; 458; 364 | 66; 51; 49 |
| Four | A | 14,958; 14,960; 14,963 | 111; 83; 55 | 401; 278; 92 | 537; 392; 501 | 183; 119; 51 |
| Four silent for 15 s | A | 14,977; 14,972; 14,982 | 80; 62; 60 | 286; 121; 116 | 380; 404; 345 | 164; 70; 84 |
| Four lose power for 8 s | A | 14,981; 14,977; 14,981 | 56; 50; 53 | 226; 118; 115 | 309; 289; 263 | 149; 75; 118 |
| One keeps crashing | C | 14,963; 14,963; 14,958 | 57; 56; 60 | 170; 179; 156 | 240; 308; 299 | 132; 74; 86 |
| Late stub | B | 14,959; 14,964; 14,977 | 87; 50; 50 | 2,192; 1,637; 1,793 | 2,674; 1,955; 1,986 | 835; 778; 780 |
| The same | C | 14,957; 14,962; 14,965 | 50; 56; 49 | 1,833; 1,721; 1,734 | 1,971; 1,870; 1,898 | 739; 747; 691 |
| Thin stub | B | 14,966; 14,969; 14,969 | 76; 56; 48 | 4,333; 4,158; 2,028 | 4,358; 4,194; 2,295 | 3,110; 1,407; 1,059 |
| The same | C | 14,971; 14,972; 14,960 | 52; 57; 49 | 1,529; 2,175; 1,874 | 1,650; 2,630; 2,045 | 453; 1,296; 904 |
| Three sites, 0.1% | A | 14,722; 14,782; 14,818 | 321; 326; 322 | 631; 942; 852 | 826; 1,222; 1,026 | 108; 224; 227 |
| The same | C | 14,726; 14,831; 14,833 | 327; 327; 322 | 759; 764; 647 | 1,143; 964; 857 | 223; 105; 61 |
| BBR refused\* | A | 14,827; 14,830; 14,853 | 320; 327; 319 | 619; 676; 736 | 886; 989; 1,388 | 82; 108; 230 |
| The same | C | 14,845; 14,830; 14,681 | 322; 322; 321 | 832; 778; 675 | 1,173; 1,096; 922 | 135; 196; 277 |
| 1%\* | A | 14,484; 14,532; 14,733 | 441; 468; 467 | 916; 1,103; 988 | 1,616; 1,688; 1,446 | 151; 240; 200 |
| The same | C | 14,779; 14,579; 14,775 | 474; 466; 441 | 902; 902; 795 | 2,086; 1,954; 1,242 | 143; 209; 158 |
| 1%, BBR refused\* | A | 14,583; 14,745; 14,593 | 608; 622; 639 | 1,616; 1,937; 1,911 | 2,323; 3,512; 2,109 | 370; 593; 407 |
| The same | C | 14,574; 14,584; 14,615 | 626; 625; 640 | 1,678; 1,626; 1,854 | 2,519; 3,322; 2,228 | 406; 271; 293 |
| Three sites, late stub | B | 14,745; 14,752; 14,591 | 377; 377; 343 | 3,893; 3,665; 3,108 | 4,258; 3,769; 3,809 | 1,428; 996; 752 |
| The same, two runs | C | 14,464; 14,681 | 361; 394 | 3,664; 3,131 | 3,976; 3,395 | 772; 725 |
| Three sites, thin stub | B | 14,578; 14,791; 14,832 | 768; 334; 860 | 7,733; 3,124; 7,694 | 8,284; 3,381; 7,861 | 1,568; 1,036; 4,318 |
| The same | C | 14,645; 14,743; 14,737 | 346; 366; 375 | 4,348; 3,832; 3,055 | 4,619; 4,236; 3,267 | 2,453; 1,213; 907 |
| A site cut off for 150.0 s, give or take 0.4 | A | | | | | 152,196; 151,239; 151,180 |
| Numbered names, six faults and the checker | C | 14,300; 14,178; 14,227 | 339; 344; 339 | 8,596; 8,627; 8,745 | 8,997; 9,107; 9,342 | 8,289; 8,374; 8,705 |

The rates include the wait for the last answer. The last row's pauses are its partition of 7 s. "Normal again" is read from `load`'s medians for each second, so it is
good to about a second. The third run of C's late stub does not count, since the other stub was ordering.

\* **A mistake in the harness.** The audit reads one client at a time, which takes up to 30 s across sites. I replaced these ledgers with empty ones
meanwhile, and eight audits rightly failed with "version 0 holds 0". Build C's runs were left to finish, and passed.

With four of 15 out, every commit needs all the other 11, so the slowest machine sets the p99. The same machines were as slow with the four silent, so I do not
blame the disks.

A follower with four cores fetched 330 MB from four peers in 24.1, 21.1 and 23.1 s, of which the last 5 or 6 s used no network. It received 140 to 230 Mbit/s, where four plain
BBR streams gave about 700. Catching up moved 53 to 56 MB in 13.5, 12.0 and 11.8 s. Neither was profiled, so whether the link, the peers or the follower is the limit is not known.

### Two thin stubs

Both stubs were held to 60 Mbit/s each way, in one site, which allows 4,900 tx/s.

| Build | Result |
|---|---|
| With no handover, two runs | About 4,800 tx/s over 25 s, and 2,500 over 14 s with a pause of 6 s. The term changed hands twice in each |
| B | 11 to 16 terms, and pauses of 23 to 36 s |
| With more patience for inherited blocks, two runs | About 2,500 and 1,300 tx/s over 25 s |
| C | 4,200, 3,700 and 4,000 tx/s over 26 s, with 1, 3 and 1 changes of stub, and pauses of 7.5, 5.4 and 3.9 s |

### 120 validators over lossy sites

Three sites, 0.1% lost, BBR granted. A second run began while the first one's audit was still reading.

| Build | Seconds | tx/s | Median | p99 | Longest pause | Changes of stub |
|---|---|---|---|---|---|---|
| C, first | 30 | 14,812 | 486 | 1,782 | 370 | 0 |
| C, second | 30 | 7,323 | 17,681 | 30,468 | 2,582 | 1 |
| No handover, first | 25 | 14,709 | 629 | 1,727 | 376 | 0 |
| No handover, second | 25 | 12,388 | 6,591 | 11,102 | 3,670 | 0 |
| C, a new ledger | 60 | 11,811 | 20,801 | 28,831 | 7,635 | 3 |

A third run of C overlapped the second's backlog, and does not count. I first blamed the handover, but the build without it fell behind too. I then blamed the audit, but
the last run had none beside it. C's bad runs are the worse ones, so changing stubs may deepen a backlog: these runs are too few to say.

The ordering stub sent 43 to 50 MB/s before compression, where its 11 copies are 23, with 5,500 to 15,000 reminders a run. So the lead is to have late validators
fetch from each other, and to allow for the second hop before a reminder. That has not been tried.

## Sick machines before 0.4.0, in summary

These are of 15 validators of two cores at 15,000 tx/s, in two or three runs each.

| Fault | Goal | Result |
|---|---|---|
| One of three sites is cut off for 150 s | Commits resume within 2 s | 1.2, 1.2 and **2.2 s** |
| The stub's link is late or thin | Normal within 5 s | 3.5 s at one site, and **6 to 7 s** at three |
| Both stubs' links allow only 4,900 tx/s | The link's rate | **3,700 to 4,200 tx/s, with pauses of up to 7.5 s** |
| A distant follower fetches 8 million accounts over 1 Gbit/s | 70% of the link | **17 to 19%**, and **4%** while it catches up |
| Three disks at one site are held to 500 operations a second | Twice the healthy p99 of 72 to 105 ms | 96 to 120 ms. With four, 92, **278 and 401 ms** |
| Four validators at one site lose power, and start again | No pause in commits over 500 ms | 75, 118 and 149 ms |
