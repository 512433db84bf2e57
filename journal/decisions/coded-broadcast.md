# Blocks in shards

With [compression](compress-once.md) and [repair from peers](repair-from-peers.md), the stub and ten relays still sent eleven copies of each block. At 100,000 tx/s that was 790 Mbit/s
and a p99 of 1.1 s, and a dead relay cut its eleven validators off. All figures are simulated unless marked, so no processor time is in them.

## The design

The stub cuts a packed bulletin into up to 30 shards with ISA-L's Cauchy code, of which any third rebuild it. It signs the root of an accumulator of them, and sends each to a holder, which passes it to all
other validators. A shard is checked before it is kept or passed on, and the rebuilt bulletin is checked like any other. All of that runs on the links' thread, so the two thirds that come too late cost no hash and never wake the replica.

| Question | Chosen | Otherwise |
|---|---|---|
| Who holds | Validators that are on time, in turn, in a shuffled order | The throwaway prototype drew them at random. A holder's burst takes 29 ms at 100,000 tx/s (estimated), which is longer than the time between blocks, so two draws in a row would queue |
| Blocks over 3 MiB | Whole, by the tree | Not built. Their shards would pass the links' guards on memory, which go by a message's size. Only one large submission makes such a block |
| Blocks under 4 KiB | Whole, by the tree, like the certificate that outweighs them | Not built. Thirty labels, proofs and packets are about 13 KB |
| Too few holders live | Validators ask, as for any lost block | The prototype's plan was a second draw, which is one more mechanism |
| Bulletins overtake shards | A relayed bulletin names a coded block only once it is certified | Every validator would ask the stub for that block's origin |
| Cold lanes | Each validator knocks on all others in each new term, since every start brings one | A knock on a timer would be steady traffic that grows with the network |
| Certificates | On the votes' lane while blocks are coded, except to followers, whose blocks they would overtake | [On the blocks' lane they waited behind a relay's own shards](pacing-by-the-links.md) |
| Dead relays | Replaced after 125 ms of silence | The stub's patience grew with the bytes under way, by 1.2 s each second at 80,000 tx/s, so it could not run out until the window was full. Reading found that |

So none of the tree could be deleted: it carries any bulletin, and has no code of its own for blocks.
The mesh needs no thread for each peer. A lane of blocks may widen only to its share of about a thousand connections, since a full uplink backs up all of them at once. No test reaches that bound.

## What it gains

120 validators at three sites, on 1 Gbit/s with 0.1% loss at 15,000 tx/s, unless the row says otherwise. Each p99 is one seed, and the rate held in each. Shards and [pacing](pacing-by-the-links.md) were built
together, and were not measured apart. A star marks a run from before certificates changed lanes.

| `wide_area` case | The tree's p99 | With shards | The stub sends, in Mbit/s | The median validator |
|---|---|---|---|---|
| `healthy` | 312 ms | 307, 308 and 307 ms | 56, from 135 | 34 |
| `lossy`: 1% loss | 451 to 459 ms | 381 and 382 ms | 56 | 34 |
| `national`: 100,000 tx/s | 1.1 s | 354* and 363 ms, with followers within 4 versions | 227, from 790 | 204 |
| `dying`: 39 lose power | 1,402 ms | 477* and 433 ms | 50 | 48 |
| `weak`: all pause, on 150 Mbit/s | 569 to 740 ms | 539* ms | 53 | 33 |
| `sick`: on 200 Mbit/s, and ten have 20, long pauses and slow disks | Not run | 355* and 358 ms | 54 | 36 |
| `large`: 300 validators | Not run | 365* ms | 63 | 33 |

In one run of `returning`, 39 lost power at 80,000 tx/s. The next 3 s gave 76,383 tx/s and a p99 of 793 ms. All served 7.9 s after their start, once [catching up was mended](../bugs/a-catch-up-was-slower-than-a-busy-ledger.md).
The p99 during that return, which changes the term, was 1.19 s, and misses the goal of 1 s. In one `healthy` run validators repaired seven copies of the load among them, and why was not looked into.

The prototype gave 390 ms at 100,000 tx/s, and 315 to 323 ms with votes collected in every site. That step changes the rules of agreement, and is not needed for the goal of 500 ms.
It would matter if real processors added more than about 140 ms.

## Small networks

Four validators, with shards forced by a fan-out of 3. The real runs were one each, on loopback of an overloaded machine.

| | Direct | Shards |
|---|---|---|
| Simulated at 15,000 tx/s, two seeds: median | 278 and 279 ms | 280 ms |
| Its p99 | 334 and 365 ms | 326 and 352 ms |
| Mbit/s from the stubs, and from the median validator | 42 and 3 | 22 and 19 |
| Measured at 20,000 tx/s: median and p99 | 48 and 112 ms | 52 and 195 ms |
| Its processor time, all members | 14.7 s | 14.9 s |

Shards there halve the stub's traffic, but nearly double the total and add a hop. So networks without relays go on sending directly.

That was simulated again after [the work on high rates](high-rates-and-bare-quorums.md), as `wide_area four` and `four-coded`.

| | Direct | Shards |
|---|---|---|
| 15,000 tx/s, three seeds: median | 278, 279 and 280 ms | 280, 279 and 280 ms |
| Its p99 | 301, 362 and 350 ms | 306, 334 and 343 ms |
| 100,000 tx/s, one seed: median and p99 | 306 and 431 ms | 292 and 374 ms |
| Its Mbit/s from the stubs, and from the median validator | 267 and 17 | 135 and 118 |

Shards gain only at high rates on lossy links, where a whole copy often meets a loss. Both stay within 500 ms there, and shards need seven times a validator's uplink, so the choice stands.

## With real processes (measured)

24 validators and three followers ran over TLS on that machine, at 10,000 tx/s for 8 s, once each way. All 80,000 transfers were acknowledged. The median and p99 were 245 and 448 ms with shards, and 158 and 576 ms with the tree,
for 70 and 69 s of processor time. That shows that it works, and not how fast. `test_shards.py` kills and restarts five of 16 under load. Nothing has been run on separate machines.
