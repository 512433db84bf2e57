# What grows with a long history

Sealed files are meant to make nothing but the disk's use grow with the number of versions. To check that, one ledger was grown through the real executor and engine, and copied at three sizes:

    build/long_history_benchmark grow DIR 10000000
    build/old_values_benchmark COPY
    build/long_history_benchmark measure COPY BACKUPS

Each version has one Zipf transfer among 100,000 accounts with names of 64 digits. `tallyfold bench --block 1` made 7,300 versions a second on five cores, and never waits for sealing.
The driver commits 50 at a time and does wait. It took 36 minutes on a memory disk. The copies were measured on ext4, once each, while other work kept the 32 cores at a load of 35 to 55, and 65 to 95 for the largest.
So the counts can be trusted, the processor times roughly, and the elapsed times least. [The manual](../../docs/evidence/network-runs.md#a-long-history) has the other figures.

| | 100,000 | 1 million | 10 million |
|---|---|---|---|
| Sealed files, once merged | 94 | 145 | 149 |
| An old value: reads, processor ms | 2.4, 0.65 | 2.2, 0.66 | 2.2, 0.75 |
| An old proof | 12.7, 2.6 | 14.2, 2.8 | 19.1, 6.1 |
| An entry of a busy statement | 0.1, 0.07 | 0.1, 0.07 | 0.1, 0.10 |
| An entry of a sparse one | 2.7, 1.4 | 2.2, 1.1 | 2.7, 1.4 |
| A key exported from an old version, processor µs | 17 | 23 | 58 |
| A start with no logs: reads, KB | 113, 659 | 113, 618 | 115, 709 |
| A start after 130 s at 40 versions a second: reads, MB, ms | 392, 200, 226 | 436, 198, 196 | 419, 204, 283 |
| A whole scrub: MB, processor ms | 50, 51 | 357, 138 | 3,385, 2,205 |
| The first backup: MB read | 22 | 23 | 24 |
| Three more, each of 1,000 versions: MB read | 8.8, 10.1, 11.3 | 8.9, 10.3, 11.6 | 9.0, 10.3, 11.6 |

The manual's peak of state and logs is from those 130 s. Its cost of scrubbing is a whole pass divided by its bytes, since no single step was timed.
**Extrapolated** to ten years of 40 such versions a second, the history takes 4.2 TB.

Two things grow:

- **An old proof or export.** It scans the keys under one mark, and decodes every piece that holds their writes in the tables that it uses, later writes too. Only a key with more than a piece of writes is skipped.
- **A backup** reads back the earlier backups that it depends on, unless it is `--quick`. That grows with the backups since the last full one, and not with the node's history.

An old value misses its goal at every size, on this busy machine.

## Why the slowest proofs grow

The first guess was that all proofs slow alike. A model's review then timed five shards of the largest ledger, with ten proofs at each of versions 1,000, 1 million and 9 million, on a memory disk:

| | Processor ms a proof | Reads |
|---|---|---|
| Four shards with marks | 1.6 to 3.4 | 9 to 14 |
| The shard that has none | 36 to 40 | 42 to 44 |

A shard gets marks only once all its buckets lie below their depth. With 6,300 keys a shard, one of the sixteen fell just short, so each of its proofs decodes its whole table of 3.4 MB.
That shard is the p99. The version's own age made no difference. The manual's bounds are **extrapolated** from its 10 ms a MB, to a 64th of 1 GiB and to all of it. Skipping busy keys can only lower them.

So the goal of 100 ms at any age is missed, and small ledgers miss it first. None of these was built:

| Option | What stands against it |
|---|---|
| Snapshots after every few MB | No format changes, but ten million transfers would add some 32 files that never merge, and a sparse statement visits every table |
| Shallower marks for small shards | A new depth is a new format |
| Computing a small shard's marks from its writes while sealing | No format changes, and it is the best next step. It is a second way to make marks, and leaves the bound of 0.2 s |

## A bounded old read, and its price

This is a design. Nothing here is built, and its figures are computed.

An old value or proof hashes all the keys under a mark of depth 16: 8.8 MB at 500 GB, and 32 to 65 MB at 2 TB. The goal is 1 MB, for at most 3% more bytes written, which is 39 of the main job's 1,288 for each transfer.

To read 1 MB, a proof must be given the 63 nodes of depth 22 beside its own, at its version. Any that is not stored costs 0.5 MB to hash again. So nearly every change of such a node must be stored: 32 bytes for each of a transfer's 1.6 distinct nodes, or **51 bytes at the least.**

| Option | An old read at 2 TB | More bytes for a transfer |
|---|---|---|
| Nodes of depth 22 in bases and snapshots only | No gain. Days of writes change them all | None |
| That whole level, every so many writes | 3 MB, if a tenth have changed since | 540 |
| Marks at depth 20 in place of 16 | About 10 MB, since a piece holds a whole level | About 20 |
| Value hashes beside large values | An eighth for records of 512 bytes, and no gain for accounts | None for accounts |
| **The nodes' changes as entries of tables, in order of place** | 63 neighbouring seeks and 0.5 MB of keys: about 1.3 MB | 56 as sealed, and as much again for each merge |
| The same in files by time, like marks, with a group for each mark and the level in each snapshot | One read for each file back to the snapshot | 56, and never merged |

A piece of marks must also shrink from 2 MiB to about 512 KiB, which adds 15 bytes. So the goal costs 5.5% at the least, and **no design meets both limits.** Only a shard of over 17 million keys has that tier, so smaller ledgers would pay nothing.
The tables are the one to build if that price is accepted. Their entries can be proved against the marks above them, and a lost file only makes reads slow again.

Meanwhile [reads share the pieces that they decode](reading-history.md#statements-of-sealed-history), which helps a statement and not a lone read.
