# What a client waits when a stub or a node goes

**Problem.** The goal is that no ordinary failure makes anyone wait a second. Among ten validators at three sites 80 ms apart, a lost stub cost 2 s, and a silent node 1.2 to 1.7 s. Both were timers.
`bench/network/failover.py` measures it on real processes, and `Takeover.*` in the simulation, where no other work disturbs it.

## The floor

A request far from the stub takes six crossings, or 270 ms. When the stub goes, the unluckiest request has used most of that, waits for the new term, and then needs up to seven crossings more: about 350 ms beside the wait for the term.
A term takes two round trips (A3.4), or 160 ms, and asking first takes a third. So the floor is about 510 ms with warning, and 590 ms plus the silence without.

## The stub

| Worst wait in ms | Before, on real processes | Now, simulated | What did it |
|---|---|---|---|
| Nothing fails | 320 to 350 | 273 | |
| The stub is stopped | 1,990 to 2,220 | 534 to 544 | It appeals to one standby, which claims without asking |
| It is killed | 1,890 to 2,210 | 895 to 901 | Pulses, a silence of 300 ms, and asking while that runs |
| A validator restarts | 650 to 860 | 501 | The stub claims at once if a healer closed its term |

The first column is a model's study of 0.4.1 on a quieter machine, and the simulation charges no processor time, so the columns are not alike. Each row has its own change, so the gains do not overlap. Asking a near holder for inherited blocks saves a round trip in the first two, and was not measured alone.

| Option for a stop | |
|---|---|
| Stop cutting, finish the blocks, then appeal | Reasoned: finishing takes 190 ms in which nothing new is ordered, so about 710 ms |
| **Appeal at once, and order until the claim closes the term** | Chosen. The standby ignores that term's bulletins meanwhile |

| Option for a death | |
|---|---|
| A shorter `takeover` | A study measured 1.3 s with 400 ms. It also shortens dozens of other waits, and a stub whose loop is busy with a large block would lose its term |
| The end of the stub's TCP connections | It shows a kill, but neither a pause nor a power cut, which have the same goal |
| **A pulse from an idle thread, and a quorum's word** | Chosen. A stub whose process runs keeps its whole second |

The silence is three times the longest recent gap between pulses, and 300 ms at least. A standby starts at 600 ms, and counts no time in which it did not run itself. So a busy machine falls back to the old timer.

**Wrong guess.** I took a false alarm to cost one term. When a stub's link became 300 ms later at a stroke, its late bulletins made the standby drop a claim that had already closed the term, and the stub needed 1.1 s for the next.
An early claim now goes on.

None of this is a rule of agreement. It changes only when a stub claims, and the model already lets any stub claim at any time.

## Clients

| Option | |
|---|---|
| Copy a late request sooner | A slow ledger then draws a copy of every request |
| The node sends its response's headers at once | It says nothing of a node that dies after that, so pings are needed anyway. It also needs new nodes |
| **Ping with gRPC's health check, and move only to a node that has answered since** | Chosen. Every release answers it from its loop |

The second node's answer shows that the client itself is neither starved nor cut off, and that the copy does not go to another dead node. Clients in one process share their pings, so a busy one sends one a second to each node.
A copy of a request that was already ordered shares its place, which takes one round trip. So the floor is about 550 ms: 270 waited, 200 to notice, and 80.

C++ and Python keep the first attempt going. Go has one attempt at a time, so it gives the first up, which turns a refusal that was on its way into a doubt. So its patience doubles each time, and it leaves no node to which 64 KiB are on their way.
Python's statements and every client's streams still wait for an attempt's time.

With default settings, four validators on one busy machine were paused in turn, twelve times for each client. A call that met the paused node took 241 to 619 ms in Go, and 119 to 613 ms in Python.
The longest fit the wait for a node whose ping has never been timed, which is taken to need 130 ms.

## The window

A study blamed the window's 8 MiB, or 53,000 transfers, for a backlog once a commit takes 0.53 s. **The cost of the blocks under way is a tighter bound** at the usual 512 MiB: 31,000 transfers, or 0.31 s. At 1 GiB it allows 69,000.
That bound protects memory, so it stays. The bytes now follow it, up to 24 MiB at 2 GiB. No timer is needed, since a stub already cuts nothing while its oldest block is a second old.

| `wide_area slow-disks`, simulated, one seed, 100,000 tx/s offered | Carried | Median | p99 |
|---|---|---|---|
| 512 MiB, so 8 MiB | 85,400 | 1,896 ms | 2,344 ms |
| 2 GiB, so 24 MiB | 111,300, clearing a backlog | 908 ms | 1,195 ms |

With disk calls of 80 ms in place of 35, the larger window carried only 47,500. There the window is not the limit.

## Real processes

The machine had four times as much work as it had cores, so the worst waits mostly show that. With no failure they were 390 to 700 ms before, and 820 to 1,540 ms in the later, busier runs.
The time with no acknowledgement is steadier. For a stub that was stopped it fell from 1,265 to 1,378 ms (three runs) to 260 and 361 ms, and for one that was killed or paused from 1,291 to 1,433 ms to 571 to 846 ms.
A run that was starved so far that its median was 3 s had 1,160 to 1,180 ms for both. Two of its events that should cost no term cost one each.

Between sites, a paused or dead node still gave worst waits of 1,550 to 2,380 ms on that machine, against 1,620 to 2,700 ms before. So those runs show neither the goal nor a clear gain.

On a quieter machine, with 16 cores and a memory disk, the benchmark then ran once on e236115c and three times on fcac1a20, whose waits are [in the manual](../../docs/evidence/network-runs.md#failures-among-ten-validators).
The older build's worst waits were 292 ms with no failure, 603 and 608 for a restart and a kill, 1,094 for all in turn, 1,140 for a paused or dead node, 1,860 for a stopped stub, 1,774 to 1,804 for a killed or paused one, and 1,144 when three died.
So the goals for stubs and silent nodes are met, and those for restarts are not. The time with no acknowledgement fell from 1,373 to about 185 ms for a stopped stub, and from 1,340 to about 575 for a killed one.

## What stands in the way

A validator's start still ended the term, which is two round trips with no votes. [Rejoining](rejoining.md) later removed that.
A killed stub's 900 ms is 300 of silence and the floor, so only a shorter silence could lower it.

**A wait of 1,011 ms** in `WideArea.WeakHostsDoNotCollapse` appeared with this work. It was [one host's pause](weakened-tests.md#after-041), and no change of term.
