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
