# High rates and bare quorums

[On separate machines](coded-broadcast-on-separate-machines.md), 120 validators had a p99 of 529 to 571 ms at 100,000 tx/s. While 39 lost power and returned, only 56,000 held, at a p99 of 1.6 to 4.6 s.
The simulation had given 363 ms and 1.2 s. Figures here are simulated, in milliseconds and of one seed, unless they say otherwise.

## What the real runs' logs showed

- While the 39 were away, the median stayed at about 690, where it had been 380. So that was a steady state, and no backlog.
- In the three seconds after the deaths the p99 rose in steps, which looked like [copies that went to other dead nodes](../bugs/a-late-request-was-copied-to-another-dead-node.md).
- A return took [up to four terms](../bugs/returning-validators-ended-several-terms.md), and [each cost far more than its 330 ms](../bugs/a-new-term-did-its-last-work-twice.md).

## A harsher simulation

The `-harsh` cases of `wide_area` add what those machines had. A lane's window shrinks at a loss and while idle, until it backs up. Hosts have 700 Mbit/s, and stand still for 7% of the time.
A block takes processor time by its size, transfers are numbered, and each site has a third of the genesis.

Before any fix that gave 100,000 tx/s a median of 414, against 388 to 416 measured. **It reproduces only part of the misses.** Its p99 was 480, and a bare quorum's median at 80,000 was 528, against 770 or more.
It lacks the cost of each block and message, TLS handshakes, the tails of real syncs, and clients that must find out that their node is dead.

A first version had no switch to BBR. With 10 or 36 validators each link then carried more than CUBIC can, and with 10 the stub was seen to give way. That was the model's fault.

## Options

| 120 validators: median and p99 | 100,000 tx/s | 80,000, in the 3 s after 39 die |
|---|---|---|
| Before | 414, 480 | 528, 822 |
| More shards for larger blocks, alone, by the second | 358 to 361, 408 to 420 | |
| Near relays alone | 366, 423 | |
| Both, with fewer spare shards, and no dead leaf offered as a relay | | 403, 529 |
| **And blocks not spaced out for stragglers** | **321, 400** | **373, 505** |
| And each certificate sent by two relays. Dropped | | 374, 491 |

**Shards.** At 100,000 tx/s one of 30 shards is 28 KB. Its holder sends 119 copies, which takes 38 ms at 700 Mbit/s, and a link that has lost a packet needs a second round trip for it.
A slower commit made blocks larger, and so slower again. Now a shard stays near 7 KB until every validator holds one. Among more holders the dead share varies less, so under half suffice, and a validator sends 158 Mbit/s in place of 200.

That costs three times the messages, which the simulation does not charge. Rebuilding a block takes 0.5 ms from 39 shards and 1.4 ms from 55, where ten took 0.05 (measured). Below about 30,000 tx/s nothing changes.

**Relays** [could all be at another site than the stub](../bugs/relays-were-far-from-the-stub-or-dead.md).

**The interval.** The stub spaces blocks at a sixth of the time to acknowledge, since a busy validator gains from larger ones. But much of a bare quorum's time is chance, which larger blocks only lengthen.
So it leaves out twice the wait from the usual share of the votes to the last, and at most half. With everyone up that is nothing. The pacer's share also counted validators that were only catching up, and now does not.

| 36 validators, of which 11 die and return at 80,000 tx/s | Worst second's p99 around the change of term | p99 in all |
|---|---|---|
| Before | 1,082 | 879 |
| All fixes but those of the new term's double work | 929 | 749 |
| **All fixes** | **845** | **734** |
| And a window of 16 MiB. Dropped | 850 | 727 |

The larger window gains nothing once a commit takes 300 ms, since half of the present one is then free. Two more guesses were not built. Shards for the dead only wait in a queue that is dropped at each failed dial.
And serving a catch-up already slows when commits are late, while the simulation cannot price it.

With all fixes, a second seed gave 100,000 tx/s a median of 314 and a p99 of 355. When 39 of 120 died at 80,000 tx/s and returned, the p99 from the deaths until all served was 857. The stub took one term, and all served 13.7 s after the first start.
That run takes 28 GB and a quarter of an hour, and was not made before the fixes.

One small tail is left. A validator serves once it is within 64 versions, and takes submissions for 100 ms before it sees its own lag. That is probably why one later second had a p99 of 1,153.

## The third question

Do these gains survive real processors? Only separate machines can say what three times the messages cost on four cores, and how slow the slowest of 81 is. Thirty validators cannot, since they never have over 30 shards.

So, with 120 as before: is the p99 at 100,000 tx/s within 500 ms? And when 39 lose power at 80,000 and return, does the median stay under 500 ms while they are away, does the stub take one term, and is the p99 within 1 s?

The last is in doubt. A request whose node dies silently is copied only after about a second, and in a run of 25 s up to 1.3% of all requests are such.

The same machines can settle two things that no run of 120 has. Does 15,000 tx/s keep a p99 within 800 ms at 1% loss? And what does a7d4011 give with the same memory and the same clients?

## Third answers

These are real, on cca555bc, with the layout of [the earlier runs](coded-broadcast-on-separate-machines.md): four cores, 1,500-byte packets, CUBIC with BBR granted. That commit lacks the later, faster sealer.
**Of the goals for the p99 only that at 1% loss was met, and every repeated row was worse than before.** The hosts were busier: they withheld 15% of the median VM's busy time and 55% of the worst one's, where it had been 7% and 30%.
So the very binary of the second answers ran again on these VMs, as "before". Rows are in the order run, and have the worst site's waits. Ledgers 5 and 7 had ten million accounts in 1 GiB, and the others two million cached.

| Ledger | Build | Offered | Median | p99 |
|---|---|---|---|---|
| 1 | cca555bc | 100,000 for 12 s | 403; 451; 466 | 678; 679; 689 |
| 1 | A throwaway stub, with 30 shards; the usual count; 50 | 100,000 | 439; 472; 470 | 770; 683; 697 |
| 1 | With 30; the usual; 30; the usual | 100,000 | 594; 552; 621; 568 | 816; 1,081; 924; 1,034 |
| 2 | Before | 100,000 | 450; 562; 570 | 683; 935; 933 |
| 3 | cca555bc | 70,000 | 377; 382; 391 | 566; 558; 619 |
| 3 | | 50,000 | 366; 396; 377 | 537; 564; 544 |
| 3 | | 56,000 for 25 s, and 39 lose power. Held 49,600; 54,400; 55,100 | 4,975; 2,815; 2,385 | 14,543; 11,056; 10,212 |
| 4 | Before | 70,000 | 381; 381; 383 | 604; 603; 574 |
| 4 | | 56,000, and 39 lose power. Held 45,500; 49,500; 50,500 | 6,646; 4,134; 3,480 | 18,165; 14,888; 12,942 |
| 5 | cca555bc | 15,000 for 20 s | 325; 321; 318 | 556; 408; 398 |
| 5 | | The same with 1% lost | 372; 380; 376 | 553; 574; 568 |
| 6 | cca555bc | 40,000, with a starved stub. The last ran 6 s | 548; 587; 727; 793 | 892; 900; 1,377; 1,526 |
| 6 | | 40,000, with the other stub | 327; 342; 392 | 474; 552; 761 |
| 6 | | 32,000, and 39 lose power. Held | 982; 960; 816 | 6,549; 8,011; 6,089 |
| 7 | a7d4011, under today's `load` | 15,000. The first began with the starved stub, and held 5,400 | 22,542; 382; 378 | 27,987; 647; 583 |

Each cached ledger began with 5 s at 50,000, whose p99s were 457, 570, 532, 554 and 795. Every run passed `load`'s audit, and the checker found no violation in ledgers 1, 3, 5 and 6, which had 23,294 versions. The older builds' ledgers were not checked.

**The first guess, that the shards' messages were to blame, was wrong.** A validator used 2.1 cores at 100,000 tx/s, as before, and sent 14 MB/s. The older binary was slower there and with 39 away, and level at 70,000, so nothing was reverted.
The two builds took turns by ledger and not by run, while the hosts drifted, so the size of that gain is uncertain.
The count of shards alone showed no clear gain, where the simulation had promised 55 ms. Against 30, the usual count had the better median in two pairs of three, and the better p99 in one.

**100,000 tx/s is no steady state on four such cores.** The median rose by 65 ms after ten seconds, and by 100 more after six runs. By then the sealer's threads had a fifth of one node's processor time. That it was the cause was not tested.

**With 39 away, the rate hardly mattered.** The median passed 1 s within two seconds at 32,000 as at 56,000. The two most starved survivors made about 80 rounds of syncs in 8 s, where a healthy one made 131.
The stub took 5, 4 and 3 terms for a return at 56,000, and 4, 4 and 3 at 32,000, where the older binary took five each time. Commits paused for over a second, and probably that ended the healers' holding back.
In five of the six, the last term came 12 to 25 s after the others. The slowest of the 39 served after 39, 34 and 30 s at 56,000 (before: 33, 29 and 28), and after 17 to 19 s at 32,000.

**A starved stub kept its term.** Its host withheld 63% of its time. It asked its standby to take over only after five minutes, just as it was being stopped by hand. The median then fell from 793 to 327. A handover judges links, and judging processors too was not built.

**Some tails were one site's.** The first run at 15,000 had 556 at one far site and 408 at the other, and the last at 40,000 had 761 and 521. The load's own VMs lost 21 to 31% of their time, so part of that may be theirs.
No rate had a p99 within 500 ms in all three runs. Hosts that withhold nothing are needed to say what this build can do.
