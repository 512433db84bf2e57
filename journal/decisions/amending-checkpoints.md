# Amending checkpoints

**The problem.** Flat out, the device is the limit, and checkpoints wrote 411 bytes a transfer and read 224. [Saving the hot keys](saving-hot-keys.md) added 100.
About half of the 411 is files of nodes, each of which is also read back. A changed bucket's record had its page's address and its whole delta, 113 bytes, of which one change makes 52 new.

## The options

| Option | Verdict |
|---|---|
| A checkpoint a quarter as often | 75 bytes less, but a start took 3.7 s, not 0.8 |
| Half the slice, and nothing else | 42 bytes less, and a start reads half as much again (computed) |
| Longer deltas | [Tried before](rebuilt-tree.md): fewer pages, and more reads |
| **Amendments, and half the slice** | Chosen. A lap has twice as many records of changes, each half as long |

An amendment has a bucket's root, and the records of its delta that are newer than the last checkpoint. Nothing new is kept in memory: a record's chain says when it was made, and a
page's address says whether it was written since. A bucket in the slice gets a whole record, so every amendment has one before it or after it in the files that a start reads.

## What it gave

25 million accounts of 64 digits in 520 MiB, on one state, in runs that followed each other.

| | Before | After |
|---|---|---|
| A file of nodes, KiB | 1,720 to 2,010 | 870 to 970 |
| All that checkpoints write, bytes a transfer | 437, 458 | 367, 363 |

With 100 million accounts on a quiet machine, checkpoints read 102 bytes a transfer where they had read 170. With the hot keys they wrote 400, against 365 with neither, so **the bytes written rose in all.** A lap's files took 610 MiB, not 515, and a start 1.1 s, not 1.0.

The two parts were not timed apart. By their sizes, each gives about half. A start reads half as many records again, and an amendment costs it a cache miss.

0.4.1 would call such a file damaged, so amendments are part of format 5.
