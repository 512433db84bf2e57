# Lending idle memory to the cache

**The problem.** Each part of a node has a share of `--memory` that suits its worst moment. With 100 million accounts in 1 GiB the process
stayed between 690 and 790 MiB, while page reads set its rate. [Smaller keys and less slack](room-for-hot-keys.md) gave only 0.02 reads a transfer.

## The options

| Option | Verdict |
|---|---|
| Smaller shares | A validator would pass its bound when several parts peak together |
| Each part claims its memory before it uses it | Exact, but gRPC's buffers, the allocator's slack and stacks claim nothing, and every new buffer would have to remember to |
| **Lend by the process's resident size** | Chosen. It counts everything, whatever is added later, and [large work](headroom.md) already goes by the same figure |

That entry rejected watching the size at all times, since a node would lose its whole cache again and again. Here it loses only its
coldest keys, and never more than it borrowed. It also found that shrinking frees almost no slab. The slots are dense now, and
their chunks are gathered at the start of the pool before the rest goes back to the kernel, so the huge pages there stay whole.

## The rules

- The loan is seven eighths of the bound, less the most that the process took without the loan in the last one to two minutes. Going by
  the peak keeps the sealer's bursts from evicting keys each minute.
- Only a full cache borrows, 4 MiB at a time. An unspent loan could be filled faster than it is watched.
- Work that announces itself, and would take the process past five sixths, recalls it all first. From there on the node is as it was without lending.
- Deltas, dirty buckets and the length of a replay go by the cache's own share. They cannot be given back at once, and a recovery has no loan.
- The most is 256 MiB, since a recall thins shard after shard on one thread. Nothing is lent under 1 GiB, where a loaded validator was seen at 451 MiB of 512.
- Only `node` and `bench` lend. An embedded engine does not own its process.

## What it gave

One run each, on a very busy machine, so only counts are given. The state had been aged by 22 to 31 million transfers.

| Zipf, 100 million accounts | Cache, MiB | Hot keys | Page reads | Processor µs | Peak MiB |
|---|---|---|---|---|---|
| Before both entries | 273 | 529,000 | 0.603 | 51.9 | 786 |
| The other entry's first three changes | 302 | 629,000 | 0.584 | 51.0 | 774 |
| Its fourth, and lending | 438 | 1,214,000 | 0.534 | 48.5 | 903 |

So the loan was 136 MiB, and saves about 0.046 reads by itself, if 0.004 is put down to the fourth change. A cache of that size needs
an older state to find its keys, and should then come near 0.50, which was not measured. Uniform traffic went from 1.97 reads to 1.95.

`tests/e2e/test_borrowing.py` puts a real validator with 16 threads in a control group of 1 GiB, with 14 million accounts. It loads the node
until the cache has borrowed, and then gives it one kind of work beside 4,000 transfers a second. It took seven minutes, so it runs only on request.

| Work | MiB before | Peak MiB since the start |
|---|---|---|
| 60 proved reads of 4 MiB, batches of 60 MiB, and 60 unread replies | 833 | 905 |
| 200 submissions of 4 MiB at once, none of which recalls the loan | 857 | 920 |
| A block of 100,000 transfers | 815 | 830 |
| A block of 64 MiB of values | 823 | 837 |
| A block of 1,600,000 puts | 809 | 833 |
| Serving a snapshot | 821 | 835 |
| The same beside transfers flat out, with 20 million accounts | 811 | 912 |

## What it costs

- For work that does not announce itself, the bound now holds by reaction. Such work has an eighth of the memory at once, and the
  rest as fast as the cache is thinned, where it had about a quarter at once.
- One large request costs the loan for a minute or two, and waits for the recall. That wait was guessed at half a second, and is longer (see below).
- A loan stays with the trees during a rollback, and can be recalled only once that has ended.

## Taking it back stalled commits

In long runs the worst blocks spent 130 to 216 ms reading and 47 to 135 ms executing, once pruning had begun. Both stages need a tree's layout lock. Pruning raises the
process's peak, the loan shrinks, and each tree then kept that lock while it thinned its whole part, and purged every arena of the allocator besides.

A throwaway switch took back 64 of 128 MiB beside transfers flat out, with 25 million accounts on a busy machine. Times are the thread's own, from one run each.

| | Longest hold of a tree's lock, ms | All 16 trees, ms |
|---|---|---|
| Each tree's part at once | 258, and then the purge, which took 33 | 2,880 |
| **64 KiB at a time, shard after shard, and one purge with no lock** | 8 | 1,880 |

That cache was young, and mostly whole buckets, which are the dearest to weigh. On [a quiet machine](saving-hot-keys.md#what-it-gave), with other changes beside it, the worst block's executing fell from 193 to 419 ms to 18.
