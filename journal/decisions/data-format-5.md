# Data format 5: a base in files by prefix

**The problem.** The unit of work was a whole shard, which is 130 GB at the target's size. Pruning rewrote it at once and needed room for it, and a base had no parity,
so one bad sector on a node that prunes fetched all of it: 125,711,253 bytes in a small reproduction.

## The design

A shard's base is up to 64 files, each of the keys under one prefix, and **each at a version of its own**, at or below the floor.

That works because a write replaces a whole value. The state at version V is the base with every later write up to V laid over it, and laying a write over a file that already has it changes nothing.
So a base needs only two numbers: its oldest version, which the tables and the log must reach, and its newest, below which it gives no state. No file has to wait for another, and no list of them is kept.

| Step | Leaves |
|---|---|
| 1. The parity of sealed files becomes `disk/parity.h` | No change on disk |
| 2. Loads and pruning write files by prefix, with parity. Pruning replaces one at a time, and so does the migration | Format 5 |
| 3. Repair replaces the keys of one block, or one file | |
| 4. A snapshot is a set of such files, which the base adopts when the floor passes it | |

## The migration

A start rewrites the marker first, so 0.4.1 refuses the directory before it has anything new. An old base counts as one file of the whole shard, and is read as it is.
Beside commits it is copied into new files, each of which is read back and compared before it counts. The old file goes with the last of them.

## Other changes in this format


Format 5 also has [amendments in checkpoints](amending-checkpoints.md), and [files of hot keys](saving-hot-keys.md) beside them. Neither needs a migration.
