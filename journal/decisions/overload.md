# Overload that feeds itself

**Problem.** On starved machines a backlog took 85 s to clear ([the runs](network-runs.md#clients-starve-on-machines-that-are-too-weak)).
Two things added work just when there was least room for it. A client that gave up had its retry
ordered again, and the stub sent blocks to validators that were about to get them anyway.

The earlier ideas, a window that grows slowly and a cap on the stub's answers, ration the extra work.
The changes here avoid it, so neither of those was kept.

## Retries

| Option | Result |
|---|---|
| A node joins a retry to its own pending submission | Reasoned only: clients retry at another node |
| The stub drops transactions whose number it has seen | Reasoned only: it does not know whether that number was used or failed as `out_of_order`, and the node needs a place to read a receipt from |
| The stub gives the same bytes the same place, until that is acknowledged | Built. It needs no new message, since a node reads its receipts wherever it is told to |
| The same, and for 15 s while blocks take over half a second | Chosen |

Sharing a place is wrong in one case. If number 2 was ordered before number 1 it failed, and the
client's retry of it, after 1, must run. So a lower number makes the stub forget that client's higher
submissions.

We guessed that retries stop mattering once the original is acknowledged. But a starved node answers
its clients, and passes on their retries, seconds after a quorum has committed. A healthy network still
forgets at once, so that a node which lacks the original's version is not sent to it.

## Blocks that were on their way

- A reminder went straight to a validator and named the newest block, so it overtook that block, which was then asked for. It now names the newest that is overdue.
- A validator asks again every 50 to 400 ms, and the stub answered each time. It now sends a block again only once it is twice as old.
- The stub's idea of the usual wait for votes stopped at 250 ms, so on a slow network everyone was always late. It now goes to a second.

## Measured

40 validators shared one core, with their data in memory. 256 clients offered 6,000 tx/s for 12 s, which
is 72,000 transfers, and gave a request 45 s in all. Two builds ran side by side each time.

| Build | Acknowledged | After | Ordered | The stub sent | Longest pause |
|---|---|---|---|---|---|
| Before | 8,580 and 5,130, when the clients gave up | 54 s | 245,000 and 244,000 | 847 and 883 MB | 21 and 38 s |
| Shared until acknowledged, and the three changes to blocks | All, in two runs | 39 and 29 s | 125,000 and 105,000 | 158 and 136 MB | 2.2 and 2.6 s |
| And shared for 15 s | All, in one run | 24 s | 72,030 | 95 MB | 2.4 s |

The first pair of runs kept only 60 versions. There the second build acknowledged 71,640 in 36 s, and then
a client met pruned receipts. The changes to retries and to blocks were not measured apart.

The cost on a healthy network was measured with four validators and the load on 16 cores, in three
alternating pairs. The new build also has the [gathering of small blocks](dissemination.md#cadence).

| Load | Before | After |
|---|---|---|
| Flat out, 32 clients with batches of 1,000 | 449,000; 369,000; 345,000 tx/s | 448,000; 357,000; 344,000 |
| Flat out, 8 clients with batches of 100 | 78,000; 54,000; 49,000 | 63,000; 53,000; 49,000 |
| 15,000 tx/s, median wait | 4.8, 7.9, 7.5 ms | 5.8, 8.3, 10.0 ms |
