# The coded broadcast on separate machines

## The question

The simulation says that 120 validators hold 100,000 tx/s with a p99 of 363 ms, but it charges no processor time, and its TCP is a model.
The largest real network on one machine had 24 validators at a small rate, since each needs one to three cores at the full rate.
So only more machines can say whether real TCP, TLS and disks hold 15,000 tx/s at this size, what the highest rate within 500 ms is, and
whether 39 validators can lose power and return under that load.

Fifteen validators come first, which is about the smallest network that uses shards. Then 120 of four cores each answer the question.

## First answers, on 1245145

Each validator had a VM of four cores. The three sites were 80 ms apart, with 0.1% lost each way, 1,500-byte packets, CUBIC as the hosts' default and
1 Gbit/s a host. Four plain BBR streams between two sites gave 703 Mbit/s. Times are from submit to acknowledgement, in milliseconds.

**The load was measuring itself.** With 15 validators its p99 was 604 and 642 at 15,000 tx/s, though the stub's own was 244. The first two seconds set it, because every
client made its TLS connection inside its first request. Two thirds of the clients also used a validator at another site, which adds a round trip, and at
100,000 tx/s three, since CUBIC starts slowly after each idle spell. `load` now connects first, and `--start-at` keeps a bank's clients at its own site.
Its audit read one client at a time, which took 30 s, and now reads 32.

| 120 validators, ten million accounts in 512 MiB, 15,000 tx/s for 20 s | Median | p99 |
|---|---|---|
| Clients at each site, the worst site | 375; 367; 322 | 484; 483; 409 |
| All clients at one site, spread over every validator | 390; 344; 332 | 567; 527; 484 |
| The same on a7d4011, whose load does not connect first | 7,085 at 11,200 tx/s; 440; 399 | 10,531; 1,081; 792 |

A validator used 0.7 to 1.1 cores and sent 3 MB/s. The stub sent 4.6 MB/s, where a7d4011's sent 15 and its relays 13. The checker found no violation in 4,837 versions.

| Two million cached accounts, clients at each site, the worst site's p99 | BBR granted | BBR refused |
|---|---|---|
| 15,000 tx/s | | 403 |
| 30,000 | 409 | |
| 50,000 | 1,551 just after a start; 621; 615 | 440 |
| 60,000 | 537 | |
| 100,000, which was held | 818; 763; 663; 633 | 645; 634 |

**BBR costs time here, which the model of TCP did not know.** A lane that carries one shard of 25 KB in a round trip never learns the link's rate. `ss` showed it paced at 9 Mbit/s, and
an offer at 5, so each of three hops takes 20 to 35 ms more. At 100,000 tx/s a VM was 19% idle: the node took 1.4 cores, its tunnel 0.5, and the host withheld 0.8.

**Losing 39 validators was far worse than simulated.** They lost power 5 s into a run, started 4 s later, and served 4 to 15 s after that.

| Offered | Held | Worst site's p99 | Longest pause | Clients' retries |
|---|---|---|---|---|
| 40,000 tx/s | Yes | 7,507; 4,604; 6,248 | 2,707; 1,762; 1,400 | 5,000 to 13,000 |
| 80,000 | No: 52,000 | 21,954 | 3,341 | 29,000 |

The checker found no violation in the 9.7 million transactions of these runs and the last five with BBR above. The simulation had given 1,190. Four things that it lacks were seen.

- The starts were spread over 1.5 s, and ended the term three or four times, at 0.4 to 0.6 s each.
- Clients send up to four copies of a late request, and the backlog outlived its cause by 25 s.
- Every validator's sealer ran in the same seconds, on two of its four cores, while a commit needed all of the 81 that were left.
- In one more run, with BBR refused and 3,600 clients that each kept to one validator, the stub received 146 MB/s to order 16, and ordered 105,000 tx/s for clients that had
  given up. With 39 away it ordered only 20,000. That run's load machines were overloaded, so its waits say nothing.

## The second question

Which machine holds a bare quorum up, and with what? Does a lane do better without BBR until it backs up, at 0.1% and at 1% loss? The simulation has no processor and no BBR,
and one machine lacks the cores. Thirty validators should do, since each then has the same work as among 120. Only the final figures need 120.

The runs of 30 had a throwaway log of each block's slowest voter, and switches for the options below. Each figure is one run's, at the worst site.

## Overload multiplied itself

The stub's queue stood at its limit of 428,000 transfers, which is 4 s of work. [Two faults](../bugs/offers-were-sent-again-over-reliable-links.md) kept it there.

| Option | Outcome |
|---|---|
| The stub refuses what has waited long | Not built. A burst fills the queue before anything is old |
| A flag in bulletins tells nodes to hold their offers | Not built. When it clears, 120 nodes send 4 MiB each |
| The stub gives each node an equal share | Not built. One busy bank among 119 quiet ones would get 9,000 tx/s |
| **A node offers its share, or what was placed for it in half a second** | Chosen. It needs no message, and changes nothing among four validators |

`wide_area storm` offers 24 validators 620,000 tx/s, from clients that wait 2 s. One seed, before recalls were mended:

| Simulated | Through | Sent to the stub | p99 | p99 from 2 s after |
|---|---|---|---|---|
| Before | 152,000 tx/s | 639,000 tx/s | 8,384 | 2,982 |
| With the window | 244,000 | 287,000 | 1,576 | 335 |

That did nothing for thin links, where a count of offers showed 8,600 to 9,200 tx/s sent for 4,600 ordered. Mending recalls made that 5,200 to 5,400, and the later p99 404 to 440 ms over twelve seeds, from up to 1,014.

Clients did their part. A refusal closed the connection, and sent all of that node's clients to random others, each with a handshake. Now it does neither, and a client pauses after two.
A fixed budget of copies would strand the clients of 39 dead nodes. So copies are free once later requests have been answered, and otherwise three go as scouts.
`load` gives an attempt the usual 5 s in place of 2, and returns to its own nodes. At 80,000 tx/s a site's retries fell to between 700 and 3,100.

## A bare quorum

Nine of 30 lost power at 80,000 tx/s, and started 5 or 6 s later. The pacer already took the same share of those who are up, and not the last of a quorum. That was not measured apart.

| Try | p99 | Longest pause |
|---|---|---|
| With the window, the clients' rules and gathered starts | 5,724 | 698 |
| No sealing at all | 1,127 | 476 |
| Sealing hurries only while commits are busy under an eighth of the time | 6,838 | 2,287 |
| **The stub goes on with its own blocks,** in a network's first run and its second | 1,016; 2,239 | 392; 602 |
| Gaps between full blocks too, in its third and fourth | 1,852; 7,519 | 574; 857 |
| No gaps, and sealing at its slowest pace, in its fifth | 1,539 | 526 |
| Sealing as usual, in its sixth | 2,208 | 616 |

The second row made the sealer look guilty, and the third showed that it was not the main cause. That was [a rollback after the change of term](../bugs/a-new-term-made-validators-reopen-their-stores.md).
Gaps gained nothing clear, as in simulation, and their second run met [a needless change of stub](../bugs/a-healthy-stub-gave-way-when-leaves-died.md).

Sealing does cost about a third of the tail. Staggering it would make things worse, since a bare quorum would always have a member that seals. A slower pace for good would let the logs grow at any high rate.
So the stub says when its quorum is bare, and validators then seal at their slowest, for a minute at most.

## Starts

Validators already rested after a change of term, but one that had just started knew of no rest, and its answer alone ended the term. A healer now asks voters first.
It also holds its second question while others are away, for up to 3 s. Its seat is announced at once, or those who came last would have to begin again. Both only delay messages, so agreement is untouched.
Waiting until it has caught up was not built, since those times are further apart than the starts.

Five starts over 1.6 s took three terms in simulation, and now take one, on five seeds. Among 120 real validators it helped less: 4, 2, 2, 2, 3 and 1 terms. Twice a validator that had just started ended one after 0.8 s. Why is not known.

## BBR

| 30 validators, 1% lost: median and p99 | 15,000 tx/s | 50,000 tx/s |
|---|---|---|
| On every lane | 333, 475 | 370, 527 |
| On the blocks' lane only once it backs up | 330, 485 | 404, 750 |

At 0.1% the second gave 100,000 tx/s a p99 of 486 and 611. It loses at 1%, where messages wait in the socket and the lane never looks backed up. So a lane also takes BBR once it has lost one packet in 250.
That rule was in the runs below, but has not been run at 1%. The calls' lane, which carries syncs, has BBR from the start as before.

## Second answers

| 120 validators, shortly before af57902, the worst site | Median | p99 |
|---|---|---|
| 15,000 tx/s, on ten million accounts | 312; 309; 313 | 370; 344; 344 |
| 70,000, on two million cached, as are the rest | 357; 349; 354 | 433; 434; 456 |
| 100,000 | 388; 410; 416 | 529; 565; 571 |
| 56,000, while 39 lose power for about 5 s | 620; 800; 533 | 2,727; 4,648; 1,587 |
| 80,000, likewise, which fell to between 65,000 and 77,000 | 2,805; 2,415; 5,215 | 10,156; 8,230; 16,113 |

All 39 served again within 23 s, and the checker found no violation in 17.6 million transactions.

These are all fifteen runs of 120, but for a warm-up of 5 s at 50,000 tx/s, whose p99 was 431. They were on other VMs than the first, and the first row had 1 GiB in place of 512 MiB.
After the first row they shared one ledger, in the order 100,000, 70,000, 80,000 and 56,000.

At 100,000 tx/s the stub received 16 MB/s to order 16, and a validator used 2.1 cores. The goal of 500 ms is missed there by 30 to 70, and no rate between it and 70,000 was tried.
Losing 39 still misses its goal by far, though none of the other 81 rolled back. While they were away the median was 0.7 to 1 s at 56,000 tx/s, and at such waits the window of 8 MiB carries little more than that rate.
So a backlog clears only once they vote again. The hosts withheld 7% of the median VM's busy time, and 30% of the worst one's. A larger window, and serving catch-up more gently while the quorum is bare, were the next things to try. [Other causes mattered more](high-rates-and-bare-quorums.md).
