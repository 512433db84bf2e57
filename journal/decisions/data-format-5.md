# Data format 5: a base in files by prefix

**The problem.** The unit of work was a whole shard, which is 130 GB at the target's size. Pruning rewrote it at once and needed room for it, and a base had no parity,
so one bad sector on a node that prunes fetched all of it: 125,711,253 bytes in a small reproduction.

## The design

A shard's base is up to 64 files, each of the keys under one prefix, and **each at a version of its own**, at or below the floor.

That works because a write replaces a whole value. The state at version V is the base with every later write up to V laid over it, and laying a write over a file that already has it changes nothing.
So a base needs only two numbers: its oldest version, which the tables and the log must reach, and its newest, below which it gives no state. No file has to wait for another, and no list of them is kept.

| Step | State |
|---|---|
| 1. The parity of sealed files becomes `disk/parity.h` | Done |
| 2. Loads and pruning write files by prefix, with parity. Pruning replaces one at a time, and so does the migration | Done |
| 3. Repair replaces the keys of some blocks, or one file | Done. The keys may come from any version up to the floor, so peers that prune have them |
| 4. A snapshot is a set of such files, which the base adopts when the floor passes it | **Not built.** See below |

| Question | Not chosen | Chosen |
|---|---|---|
| When old files go | All at the end of a round at one version. Nothing would be mixed, but the room is still a shard's | Each at once |
| Checking a file before the old one goes | A first pass that hashes the whole shard, for each file's node | The node at depth 10 or above, from the marks or the log's tiers. A shard with too few keys for marks is scanned, so it has four files at most |
| A list of the files | A manifest: one more file whose loss costs the shard | Names. Where two overlap, the higher serial counts |
| The form that a load writes | The old file, converted afterwards: 2 TB written twice | Each chunk is a run with its own parity, so chunks still come in any order and a load still resumes |
| Parity | A file beside the old data, which needs no copy to migrate. The thin disk could not work it out again | In the file |
| The tree's outline | Kept in each index | Dropped. The log gives the shape, as it already did above a horizon |
| A rebuild when the newest file is past the horizon | Forbidding that, so that a short window would need a shard's room | The log is laid over the base too (`history/origin.cc`), in as many passes as memory needs |
| When the next file is due | When half the base's size has been passed, as before. All files then come in one burst | When what the floor has passed since the last file pays for this one. The bytes written are the same. The floor itself moves by a quarter of the window, so a long window still brings several at once |

## Wrong guesses

- **Sectors' checksums would do for blocks.** A read then took whole sectors of 4 KiB, and a test's old value read 54,784 bytes against its limit of 50,000. Blocks have their own seals again, and parity is the second try.
- **64 files a shard.** Each stays open. A model tester's node under a limit of 1,024 descriptors migrated until it had none left, and never started again. A shard now has eight until they pass 1 GiB each, and that node has 285 open.
- **A small first chunk, to choose a file's width sooner.** Its parity was a fifth of it, and a small volume's reserve no longer held the new base.
- **Proving a node from all 16 roots.** Beside empty shards the path ended in another shard, and pruning tried again for ever. Older tests fell back on the log, and hid that.

## What it costs

Bases of four million accounts with 64-digit names took 318,468,096 bytes, against 307,227,217: 3.7% more. The smallest base takes 24 KiB a shard, against 5.
Two runs side by side on a loaded machine took 40.4 and 40.5 us a transfer, but neither renewed much of its bases. **What even renewal does to the p99 of an aged node has not been measured,** and nor has the time of a large migration.

## The migration

A start rewrites the marker and the stamps first, so 0.4.1 refuses the directory before it has anything new. An old base counts as one file of the whole shard, and is read as it is.
Beside commits it is copied into new files, each of which is read back and compared before it counts. The old file goes with the last of them, so the room is one shard's base and an eighth: 7% of the state, and 4% more for parity in the end.
`BasePagedSweep` strikes every step with power cuts, kills, errors and writes that are silently wrong. An unfinished load of the old format starts again.

## What is left

- **A snapshot is still a second copy of a shard, written at once,** and pruning still writes. The catalog, older ranges, the cold folder and peers' repairs all take a snapshot to be one table, in about fifty places. Step 4 would list a snapshot's files in the catalog, and let the base point at them.
- **The reserve and its measuring stay,** since a base that grows needs that room before any table goes.
- **The index stays in memory,** at half a byte a key. Keeping only the chunks there would add a dependent read to each large value.
- **A size that is set late is still passed.** We built a step that writes again the rest of a file whose first half the floor has passed, in "Write again the rest of a sealed file that a retained size has mostly passed", and removed it in the next commit.
  The test's files stayed at 2,129,920 bytes under a limit of 1 MiB. Retention counts a file that starts below a version as nothing, so that it never prunes too much, and so the floor stops one version inside the large file. It must first measure within a file, by the offsets of the records' pieces.

## Other changes in this format


Format 5 also has [amendments in checkpoints](amending-checkpoints.md), and [files of hot keys](saving-hot-keys.md) beside them. Neither needs a migration.
