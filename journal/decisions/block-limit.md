# Limiting a block by what it costs

**Problem.** Under a control group equal to `--memory`, one legal submission ended every validator, and
since it had been ordered, each restart met it again. 100,000 transfers over 20 million accounts needed
762 MiB of 512, six million tiny puts 1,758 MiB of 1,024, and 64 MiB of values 789 MiB at the stub.

**The limit.** Three ways were weighed, and only the last was built:

- **A constant number of keys** cannot suit both a 256 MiB test network and one of 8 GiB.
- **Separate limits on keys and bytes** must each leave room for the other, so 512 MiB could not have taken both
  64 MiB of values and 300,000 keys.
- **One cost, and one figure in the genesis,** from which the limit follows. An operator knows how much memory
  the members have, and need not know what a key costs.

A genesis without the figure might have meant 512 MiB for all. That would have stopped every existing
smaller member at the upgrade, so such a member applies its own memory instead. Limits can then differ, which is
why the stub answers an offer that is over its own. Dropping it would have held up that node's later offers for good.

**Staying below it.** Peak MiB of one validator with a bound of 512 MiB and a cache filled by uniform load, one run each
on a busy machine. The first state has 20 million numbered accounts, and the second 10 million of 64 digits.

| Step | 100,000 transfers | 64 MiB of values | 740,000 puts |
|---|---|---|---|
| No pins, one shard at a time, early writes and freed slabs | 653, 1,175 | 567, 682 | 678, 558 |
| Also writing hot buckets, emptying the cache after the reads, and purging the allocator | 443, 474 | 555, 671 | 408 |
| Also making room before parsing, and dropping the submission once its block has come | 419, 473 | 493, 439 | 404, 446 |

I first used the checkpointer's own early writes. Those spare hot buckets and any that were written once before, and a few
survivors keep a whole slab. The three changes of the second row were made together, so their shares are unknown. Shrinking
the cache by a part was not tried, for the same reason: evicting at random empties almost no slab.

Twenty million accounts of 64 digits were still killed, by one shard's old and new buckets together. Dropping the old
ones as they are rewritten brought that to 500 MiB. Ordinary load alone takes such a node to between 450 and 490.

The price is time. The block of transfers took about 8 s and 13 s, and leaves the cache cold.

**The stub** held an offer from every node at once. Large messages now share an eighth of the memory as they arrive, and one that finds no room
is thrown away and sent again. Four nodes that each offered 64 MiB took the stub to 403 MiB, and themselves to 485.
