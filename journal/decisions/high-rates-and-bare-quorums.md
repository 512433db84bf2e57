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
