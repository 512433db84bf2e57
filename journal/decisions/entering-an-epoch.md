# Entering an epoch with the engine running

## The problem

[The rules](changing-members.md) say what a change of validators must do. But votes, routes, seats and every table in the stub and the replica named a member by its place in the
genesis, which a change renumbers. And commits may pause for only a second, while all 120 validators heal at once.

## Numbers

| Option | Why not |
|---|---|
| One number for each key everywhere, and a lookup of its place | Every quorum, route and seat would need the lookup, and one that was missed would count a retired key. Not built |
| Renumber the transport too | Links, queues and leases would change hands under their threads. Not built |
| **Places inside, and fixed links outside** | Chosen. An immutable `EpochView` translates at the edge, and in epoch 0 does nothing. Each message carries its epoch, which costs one byte |

## Rebuilt or in place

Building a new replica would have reset every part at once. But it reopens the engine, reads back a vote log of up to 256 MiB, and fails each waiting submission, which leaves
unnumbered ones in doubt. We rejected it on reading. So each part has an `Enter`, and `protocol_epochs.cc` calls them in order.

A node enters in memory as soon as it knows a handover, and keeps the new epoch's messages until that is durable. So a start, a sleeper and a live change take one path.
The pin holds only the newest handover, since it is rewritten every second and each is about 15 KB at 120 validators.

## The pause

These are simulated, by `wide_area change` and `change-dying`: 120 validators at three sites 80 ms apart, 15,000 tx/s and 0.1% loss. Processor time is not charged.
The pause is the longest time between two new certificates.

| Case | Pause, by seed | p99 over the 6 s around it |
|---|---|---|
| No change | | 306 ms, and 308 before this work |
| One validator replaced | 726, 751 and 714 ms | 1,013 to 1,064 ms |
| The same, as 30 lose power | 831 and 801 ms | 1,107 and 1,129 ms |

So a client that submits at the worst moment still waits just over a second. At 13 validators the pause is 474 to 572 ms in 20 seeds, or six round trips. Three things keep it short:

- The stub that ordered the change assembles the handover, and campaigns while the validators heal.
- A node that was serving skips A8.7's wait of 2 s for absent members. That guards against old copies at a start, and this process has not started.
- The term that a validator enters with counts as term 0, as in the model, so healers need not close it. At 13 validators this gains nothing. At 120, the first seed pauses for 1,260 ms without it.

## What the tests found

| Fault | Fix |
|---|---|
| A laggard never reached a change that nothing followed. A term's first bulletin repeats the old epoch's certificate, which replaced the checked proof and then failed under the new keys | The handover proves that header, whoever repeats it |
| A validator that was removed while its vote log's disk was full stayed `disk_full` for ever. One of about 1,000 seeded runs showed it | A follower forgets that failure |
| A shard with a damaged epoch was taken | The signed label has the epoch |
| From reading: with two closed and one down, an empty validator heard no quorum, and so had no version to fetch | Once more than F have closed, the change is its target |

About 3,000 seeded runs of three changes each found no fork, lost commit or stale read. One more failure was the oracle's, which did not know that a handover voids an old term's votes above it.

## Where the node differs from the rules

- M2.2 is stricter. After the ledger's first era, every term acknowledges a block of its own before a change.
- The holder of M7.3's permit closes without committing the change, which its own history contradicts. Another's closing shows that it is valid, and the model finds no violation without `commit-before-closing`.
