# Repairing gaps from peers

A late validator asked the stub at once, and again after 50 ms, which is less than a far round trip. On weak hosts in the
[simulation](simulated-links.md), the stub's answers came to 7 to 27 copies of the load beside its usual 11, and made more validators late.

## The design

It applies only where there are relays. A smaller network, and any follower, asks just as before.

- **Wait first,** and between requests, for the node's median time to commit, up to 100 ms. The prototype waited a fixed 100 ms, which one site would add to every pause. A node that has just started does not wait.
- **Ask a validator that the reminder names.** The prototype asked any validator. With a third dead and their orphans lacking the block too, half of those tries would fail, and a quorum waits for the unluckiest. The stub knows who has voted.
- **Ask one that relays nothing.** The plan was to answer on the calls' lane. That separates only the queue and not the uplink, and would put answers in the way of snapshots' timeouts. A leaf has no new blocks for other validators to delay.
- **Keep a budget.** Each new block earns two copies. A fixed rate would be too much for a thin link or too little for a high load.
- **Ask the stub** only if no holder is known, or three have failed. A validator that reaches only the stub still keeps up.

## What failed

The test in which six of 19 validators lose power, relays first, allows a pause of 250 ms.

| Try | Pause | Why |
|---|---|---|
| The stub also refused any block that a prompt validator held | 762 ms | The refusal was silent, and askers knew of no holder until their next reminder |
| Without that | 270 ms | A relay gave way only to a validator that was on time. With every relay dead, that had been true only for a moment after each repair, and the wait made them miss it |
| A late relay also gives way to a late validator that has voted further and spoken well after it, and the wait ends on time | Passes | |

The first budget kept no debt, so each small block paid for an answer of 1 MiB. Reading found that.

## What it gains (simulated)

120 validators. Each cell has the range over two or three seeds, or one run where it shows one figure.

| Case | Neither | This alone | [Compressing once](compress-once.md) alone | Both |
|---|---|---|---|---|
| Weak hosts, 15,000 offered | 11,200 to 13,100 tx/s | Held | Held | Held |
| Its p99 | 2.3 to 2.6 s, growing | 1,142 to 1,187 ms | 630 to 713 ms | 569 to 740 ms |
| Its stubs send, in Mbit/s | 324 to 401 | 245 to 263 | 185 to 248 | 127 to 129 |
| Copies that they repair | 7 to 27 | 1.6 to 2.0 | 5 to 11 | 0.0 |
| 1 Gbit/s, 15,000 offered, p99 | 316 to 318 ms | 317 ms | 311 to 313 ms | 311 to 312 ms |
| The same with 1% loss | 454 to 475 ms | 456 to 459 ms | 467 to 496 ms | 451 to 459 ms |
| The same as 39 lose power, at 0.1% | 1,504 ms | Not run | 1,476 ms | 1,402 ms |
| 1 Gbit/s, 100,000 offered | 66,700 tx/s | 67,200 tx/s | Held, p99 1.1 s | Held, p99 1.0 to 1.1 s |

Beside compression it does not shorten waits in these cases. It takes the repairs off the stub, whose link then has room to spare.
By itself it holds the rate, but peers then carry 45 to 71 copies, since the relays' links are too thin for plain blocks.
Weak hosts and 100,000 tx/s still miss the goal of 500 ms. Losing 39 misses the goal of 1 s even at 15,000 tx/s, and why was not looked into.
The goals for 300 validators, for twice the load that a network can take, and for runs on separate machines were not tried.

## With real processes (measured)

A model's review ran 30 validators and two followers with a fan-out of 4, on one overloaded machine, at 1,500 tx/s for 45 s. It killed the 2, 7 and 9
validators that sent most, paused five for 3 s, and killed four with the ordering stub. All 67,263 transfers were acknowledged, and every node ended on one root.
The longest pause was 1.1 s. That was one run on loopback, so it shows that repair works, and not how fast.

## What the throwaway prototype showed beyond this

Mostly one run each, with modelled sizes and no signatures. The last two steps are not built.

| Steps | Weak hosts, 15,000 offered | 1 Gbit/s, 100,000 offered |
|---|---|---|
| None | 6,900 tx/s at a p99 of 12 s, and 10,500 at 3.5 s | 73,000 tx/s |
| Repair from peers alone | 14,400 at 1.3 s | 72,500 |
| An erasure-coded broadcast alone, 10 of 30 shards | Not run | 44,000, and collapses |
| Compression, repair and coding | 15,000 at 541 ms | 100,000 at 390 ms |
| Those, and collecting votes in every site | Not run | 100,000 at 315 to 323 ms |

At 100,000 tx/s its tree had a p99 of 1,012 ms under 1% loss, and fell to 34,000 tx/s when 39 died. With all four steps it gave 382 ms, and 98,000 tx/s.
