# Running a billion accounts

## The problem

Since [the tree was rebuilt](rebuilt-tree.md), only 100 million hex names had been measured. The goals for a billion in 16 GiB are a load within 15 minutes, 128,000 transfers a second, and a start within 3 s.

## The runs

Three quiet machines, held to 16 cores, with 16-digit names and Zipf transfers. The first two had a control group, and the second ran throwaway timers. Only its disk was measured, at 172,000 reads a second.

| | First | Second | Third |
|---|---|---|---|
| Load, s | 121 | 100 | 144 |
| Flat out after the load, thousands a second | 149, after 35 s | 211, 229 and 223, after 40 to 72 s | 127, over the first 55 s |
| Flat out after a restart | 115, after 22 s; a second figure was lost | | 80, 83 and 85, over the first 2 s |
| p99 at 128,000, ms | 82, 1,352 and 718, each 22 s after a kill | 71, 49 and 71, with no restart | |
| Reads for a transfer | 0.59 to 0.65 | 0.47 to 0.52 | 1.05 at a start |
| Peak memory, GiB | 9.6 | 11.8 | 10.7 |
| Start after a kill under load, s | 2.5, 3.4 and 3.3 | 2.5 and 2.6 | 2.3, 2.4 and 2.4 |

The first machine's kills came after 14 s of traffic, and the others' after 3 to 7. **So the 3 s is marginal,** and older states have more deltas to load.
The rate holds once the cache is warm. It was still filling at the end of every run, and 22 s after a restart is too early.

## Where a start goes

I guessed replay, which dominated a profile of 50 million accounts. At a billion it took 0.02 to 0.4 s. Each shard read 175 MB of checkpoints in 0.3 s, restored their records in 1.1 to 1.5 s, and hashed and counted for about 0.3 s.

| Option | Start, s | Kept |
|---|---|---|
| Checkpoints three times as often, with slices a third the size | 2.3 and 2.4, against 2.5 and 2.6. The shards' own times did not move | No |
| Restoring the newest file first, and skipping the nodes that it had | 2.29, 2.42 and 2.42, against 2.32, 2.39 and 2.43, taking turns | No |
| Loading the tree on demand | Not built. Checkpoints name nodes by id and have no index, so it needs a new format. Four billion keys will need it | |

## Other work

[The manual](../../docs/evidence/performance.md#other-work) has the figures, from the second machine. Neither the shape of names, nor Linux AIO, nor gRPC cost anything that single runs can show.
Large records miss their goal at 0.36 reads and 3,560 bytes written for each, which is 420 MB a second, on 5.6 cores. The benchmark keeps only three of their blocks under way in 512 MiB, which may be the limit. That was not tested.
One start of 100 million IBANs took 3.2 s, where hex names take 1.0, and I did not find out why.

## Dropping prepared versions

This is still a recovery, so it should cost what a start does. With 100 million accounts a start took 1.0 s. In the next 3 s the node held 15,000 a second at a p99 of 91 ms, or ran at 92,000 flat out. The second design below was [built later](keeping-the-cache.md).

- **Hand the old cache to the new tree.** Recovery stays the one path, but the pause grows by the copying, and the cache takes the memory that replay needs.
- **Undo in place.** Only this can reach 100 ms. Undo records lack the tiers' chains and the old deltas, nodes cannot unsplit, and early pages may already hold the dropped versions. An I/O error would still need a full recovery (C4).

## A mass delete

The base comes back, but pages do not. In a throwaway test, deleting all of 20,000 numbered accounts and pruning shrank the base from 527 to 5 KB. Page files **grew** from 131 to 1,143 KB, since a deleted key keeps its 32-byte hash.
That goes only when its bucket gets a new page after the base has passed it, so untouched buckets keep theirs. Deleted keys count towards splits, which are logged, so a sweep or a merge of buckets must be logged too. That seemed to need a new format, but [did not](mass-delete.md).
