# Where the time goes in a network

This is the network's half of [the table for one node](where-the-time-goes.md). Times are in milliseconds, and measured unless they say otherwise.

## The question

[Earlier runs of 120](high-rates-and-bare-quorums.md#third-answers) gave only the clients' waits, for 12 s on cached accounts, so every cause of a miss was a guess.
One machine cannot say more: 120 validators need 250 cores or more at these rates, and real TCP over long, lossy links.

So, with 120 validators at three sites 80 ms apart, 0.1% lost and a state larger than memory: which phases take a request's time, and how far is each from its limit?
Are machines busy, or waiting, and for whom? What rate holds for five minutes with sealing level, and what gives way beyond it, under uniform traffic, and when 39 lose power?

## How it is measured

| Option | Verdict |
|---|---|
| A histogram for each stage | It cannot say who was last for one version, nor follow a request. Only sums and counts are kept, as a metric |
| A log line for each stage | About 300 lines a second on every node |
| Send the times in ballots | It changes the protocol, and misses all that follows the last ballot |
| **Each member keeps its last 1,024 versions' times, and serves them** | Chosen. It uses the observer that `bench` had, and about 300 KB |

`bench/network/record.py` polls that, with the kernel's counts for the host and for each thread. The hosts' clocks differ by more than most phases last, so it also compares them over UDP.
`phases.py` joins the records with the loads' traces. The cost of all this was not measured apart.

## The runs

They are of df172731, which is as fast as the build in the one-node table. Each validator had a VM of six AMD EPYC cores and `--memory 1GiB`, and packets were of 1,500 bytes.
The stubs and each site's load had four cores, and a load had 200 clients on its own site's validators. The ordering stub was at one site, called near. Names had 64 digits, and traffic was Zipf unless it says uniform.
The VMs' disks had 24 GB free, so the large state is **50 million accounts** (6.2 GB), half of the main job's. It kept 2,500 versions and was not aged: the five minutes began after 5 million transfers.

Each row is one run, in the order run within its ledger, and has the worst site's waits, from its trace. "Withheld" is the share of their busy time that the hosts took from the median validator, and from the worst.

| Accounts | Offered | Seconds | Held | Median | p99 | Withheld, % |
|---|---|---|---|---|---|---|
| 50 million | 15,000, just started | 30 | Yes | 312 | 403 | 27, 75 |
| | 70,000 | 25 | Yes | 395 | **576** | 10, 68 |
| | 100,000 | 25 | **77,000** | 2,961 | **12,490** | 5, 65 |
| | **60,000** | **300** | Yes | 372 | **711** near; 520 and 488 far | 9, 40 |
| | 25,000, uniform | 20 | Yes | 377 | 498 | 7, 62 |
| | 50,000, uniform | 18 | **30,000** | 5,513 | **17,750** | 7, 60 |
| | 200,000 | 12 | **71,000** | 7,054 | **20,354** | 10, 62 |
| 12 million (1.4 GB) | 100,000 | 60 | Yes | 371 | 500 | 9, 63 |
| 12 million, all versions kept | 50,000 | 25 | Yes | 361 | **514** | 14, 66 |
| | 50,000, and 39 lose power for 5 s | 55 | Yes | 362 | **4,653** | 8, 50 |

The last ledger came first, with BBR as the hosts' default, and its data on a loop device. The others had CUBIC, with BBR granted.
**The goal of 100,000 for five minutes within 500 ms is not shown.** No rate between 60,000 and 77,000 was tried for that long, nor the small state.

Every load passed its audit, and the accumulator roots never differed, at 9,498 versions that two samples shared. Nobody halted, and whole headers agreed at each look between the loads. The checker found no violation in the last ledger's 4.06 million transactions, its final disks included.
It did not run on the others: that one took it 3.5 minutes. Overload ended no term. Four validators of the large ledger were still catching up when it was stopped, 40 s after the last load.

## The time, and the limit

| | Took | Limit | Ratio | How the limit is counted |
|---|---|---|---|---|
| A far request at 60,000, median | 372 | 240 | 1.55 | Six crossings of 40: offer, block, vote, certificate, report, answer. Work shrinks with the block, and a write takes 0.35 |
| Its p99 | 520 | 240 | 2.2 | The same |
| A near request, median and p99 | 287, 711 | 160 | 1.8, 4.4 | Four crossings, since a quorum needs far validators |
| The highest rate | 77,000 | 120,000 | 1.56 | Six cores, at the 50 µs a transfer that the whole VM then used. The disk would give as much: 63,000 reads a second were seen, and a transfer took 0.53 |
| The same, uniform | 30,000 | 56,000 | 1.85 | Six cores at 107 µs. It took 2.07 reads a transfer, and the disks' own limit was not measured |

The rates' limits are for today's work per transfer. With votes and reports sent to every site, a far request's limit would be four crossings, 160, with the same promises.

## Phases, at 60,000 for five minutes

Times count from when the stub cut the block, which had 2,480 transfers. Each is the median over 7,248 versions.

| Validators that had | Half | A quorum | 90% | The last | In the slowest 1% of versions: a quorum, 90% |
|---|---|---|---|---|---|
| Received the block | 56 | 85 | 88 | 108 | 87, 92 |
| Read its pages | 92 | 107 | 204 | 22,261 | 135, 462 |
| Executed it | 104 | 116 | 243 | 22,302 | 163, 509 |
| Synced the stores, and voted | 109 | 122 | 270 | 22,349 | 176, 537 |
| Received the certificate | 190 | 192 | 198 | 265 | 260, 268 |
| A durable marker | 195 | 199 | 291 | 22,349 | 272, 553 |
| Pinned and reported it | 199 | 204 | 308 | 22,371 | 280, 568 |
| Heard it acknowledged | 289 | 294 | 311 | 341 | 375, 396 |

The stub got the block's first offer at −38, had sent it at 2, and had a quorum's votes at 147 and its reports at 246. In the slowest 1% those two came after 200 and 308.
At 15,000 they came at 106 and 202, and at 100,000 on the small state at 148 and 248.

| A request, all sites | Until cut | To a quorum's votes | To its reports | Until answered | In all |
|---|---|---|---|---|---|
| Typical: the middle half | 64 | 148 | 100 | 41 | 353 |
| The slowest 1% | **292** | 170 | 102 | **252** | 816 |

## Up to the 90%

This is the mean of the first 108 validators, from the cut until the stub had a quorum's reports. A vote's and a report's own way is counted from the sites, as 27 each, and taken out of the waits.

| Spent on | Ms | Share | Of which |
|---|---|---|---|
| Sending | 149 | 59% | The block 64, the vote 27, the certificate 31, the report 27 |
| Waiting | 49 | 19% | For others' votes 16, for their reports 28, behind earlier blocks 5 |
| Reading pages and hashing | 26 | 10% | 1,170 reads of 0.8 each, many at once. The threads that hash queued for a core as long as they ran |
| Disk | 16 | 6% | The 22 syncs 6, the vote 1, the marker 4, the pin 5 |
| Computing | 13 | 5% | Executing 11, the certificate 2 |

The median VM spent 36% of its processors in programs and 16% in the kernel, lost 5%, and was 40% idle. Its disk was busy half of the time, with 28,000 reads a second and 71 MB/s of writes. It sent 10 MB/s.
The validator took 2.7 cores, or 45 µs a transfer: the workers 1.03, sealing 0.71, the links 0.16. At any rate the stub took 0.6 cores and sent 15 MB/s at most.

**Threads queue while cores idle.** On average 3.0 threads were waiting for a core, and 4.1 at the highest rate, where a quarter of the processors was idle. So work comes in bursts. The 22 writers ran for 0.14 cores, and queued for 0.85.

## Why the last were last

- **Slower machines.** How often a validator was in the last tenth follows what its host withheld, with a correlation of 0.87. Twelve of them took half of those places, and had lost 22 to 40% of their time.
  They had the same work, at 46 to 52 µs a transfer among the worst eight. They fell behind, and then spent their time queued behind their own backlog. Four were over a second behind at first, and ten or eleven in the last two minutes.
- **They went on sealing,** with 0.5 to 0.8 cores. The median validator's sealing was level, at 161 to 190 versions behind after the first half minute. The worst were 2,500 behind, and two slowed their commits for it.
- **A quorum never waited for them, but their own clients did.** Of the slowest 1% of requests, 3% lost most in the commit, and the rest half before the cut and half after the quorum had reported.
  At the near site, where no packet is lost, that last step took 17 at the 90% and 216 at the 99%. That these were laggards' clients is reasoned, since a trace does not name the validator. The loads' own VMs also lost 19 to 49% of their time.
- **The stub's own site gets a large block last,** at 87 against 53. It holds a third of the shards, and a large block needs nearly half, so the rest go out and come back. At 15,000, where a third suffices, its median was 16.

## Beyond the limit

The rate falls a little, from 77,000 to 71,000, and the wait is before the cut. Blocks reach 7,000 transfers, whose reading takes 110 and holds up the next. Nineteen validators fell behind, and the last by up to 52 s.

**When 39 lost power,** the commit needed every survivor, and waits stayed at 1 to 3 s for 14 s.

| Seconds after the loss | The median survivor voted at | The stub had a quorum at | Largest block | Returned validators that voted in time |
|---|---|---|---|---|
| Before | 91 | 136 | 4,600 | |
| 0 to 3 | 92 to 192 | 548 to 592 | 5,500 | 0 |
| 3 to 11. They started at 6 | 154 to 647 | 552 to 1,262 | 8,100 | 0 |
| 11 to 15 | 185 to 219 | 344 to 514 | 8,100 | 1 to 10 |
| 15 to 17 | 83 to 88 | 129 to 140 | 3,700 | 13 to 21 |

One survivor, whose host withheld 65%, cast the last vote for most versions. It was 0.6 s behind already. Larger blocks then slowed the others too, while two healthy ones that were looked at still gave sealing 0.6 cores.
The return took one term, which took 0.3 s, so **the change of term is no longer the cause.** The longest pause, 1.1 s, came two seconds before it, just after the starts, and its cause is not known. The 39 served 6 to 19 s after they started.

## What to change first

The gains in the quorum's time come from replaying the recorded votes with one step shortened. Unchanged, that gives 143 where 147 was measured.

| | Change | What it can gain |
|---|---|---|
| 1 | Fewer reads and less work for a transfer, and reads that overlap the hashing | The rate. With a quarter of the accounts, 100,000 held at 28 µs and 0.15 reads. At 60,000, half the reading is 14 off the quorum, and none 27 |
| 2 | Keep requests off a validator that begins to lag, and copy them sooner | The p99, towards the 90%, which was 402 |
| 3 | For a bare quorum: keep blocks small, stop background work on whoever lags, and let returning validators vote sooner | The 14 s of slow commits, of which 9 came after the starts. A survivor that cannot keep the rate still sets it |
| 4 | Collect votes and reports at each site | 80 of a far request's 372, reasoned |
| 5 | Give the stub's site enough shards of its own | 8, and 18 if every block went straight |

The syncs are worth 7 and execution 12, even if they took no time. Neither the stub's processor nor the links' bandwidth is near a limit.
