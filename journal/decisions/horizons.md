# Deleting the logs that sealed files replace

## The problem

A version takes a sector in each of 22 logs, which is 90,115 bytes on a disk with 4 KiB sectors. A node at 200 transfers a second grew by 2.2 TB a week, though a quiet ledger of 195 MB was 0.73 MB as a backup.
[Sealed files](sealing.md) [could answer every read](reading-without-logs.md), and yet only added to the logs.

## What it gives

These are single runs with names of 64 digits, on a machine that had two to six times as much work as cores. Sizes are the blocks of the sealed files.

| Load | Records | Marks | Tables | Lasting bytes | Goal |
|---|---|---|---|---|---|
| 986,000 versions of one transfer, on a million accounts | 217 | 121 | 21 | **359** a version | 1,000 |
| 30,000 versions at 200 numbered transfers a second, 2.8 in each | 466 | 340 | 102 | **908** a version | 1,000, and its transactions |
| 6.3 million Zipf transfers at 15,000 a second, on 10 million accounts | 78 | 44 | 25 | **147** a transfer | 220 |
| 10.8 million, on 30 million accounts, which have the deeper marks | 79 | 60 | 26 | **165** a transfer | 220 |

None of these ran long enough for a snapshot. Ten million versions and a hundred million transfers were not measured.

An idle node's logs came to rest at 6 MB. Directories of 0.3.2, and of a build that sealed and deleted nothing, went from 73 and 317 MB of logs to the same.
A start took 0.11 to 0.18 s at 28,000 versions, and 0.14 to 0.28 s at 986,000, with the files in memory. One more took 3.5 s, about when the run before it was ending. With 46,000 versions still in the logs it took 1.2 to 1.6 s.

The logs peaked at 0.50 GB at 200 transfers a second, and at 0.55 to 0.75 GB at 15,000. Sealing did not keep up with a thousand versions a second on that machine, and the logs reached 1.9 GB before the load ended.

## Options

| Question | Option | Outcome |
|---|---|---|
| What replaces a frame | The same frames, unpadded and compressed | 1,909 bytes a quiet version, but 567 a busy transfer in place of 903 (throwaway prototype) |
| | Sealed files | Chosen |
| How the space comes back | Whole segments only, as pruning did | Five segments of 256 MiB and seventeen of 64 MiB leave up to 2.3 GiB, so a quiet node would free nothing in its first 16,000 versions |
| | Smaller segments | A log keeps the size that it began with, so no upgraded node would gain. Every new segment also costs a commit a sync of its folder |
| | Copying a segment's live end to a new file | It races the writer, and needs space on a disk that may be full |
| | Punching a hole in the first segment | Chosen. It is one call, changes no format, and needs no sync. The price is a sparse file |
| Where horizons are kept | In the catalog, as first designed | A log could not be examined without the catalog, and a lost one would make every log look damaged |
| | As versions alone | Finding the first frame would mean searching a hole of zeros, and a damaged first frame could not be written again |
| | Version, position and chained checksum, in the overall marker | Chosen. It takes 220 to 450 bytes |
| Checkpoints that lag | Waiting for them | A quiet shard is checkpointed about every 4,000 versions, which would leave 360 MB for ever on an idle node |
| | Weighing each checkpoint against what it frees | Not needed |
| | Asking at most once a minute, or once in 384 MiB | Chosen. A busy state has taken them by itself by then |

Proofs are quicker from the logs, and most are of recent versions. So short logs keep a sealed version for one more minute, and always keep the last 64 versions, which is 6 MB on a quiet node.

The sealer raises the horizons, so that no file can be given up between its check and the marker's write. The thread that scrubs and prunes does the deleting, so that neither of those races it.

## What the design had missed

- **A restored node's first version was in no file.** Sealing starts after the floor, since a file begins with the shard roots of the version before, which such a node never had. That version now gets a file of its own, which begins with no roots.
- **A node that had once pruned never shrank.** An upgrade of real data showed it. Its shards' bases lay below the floor, where no table led, and a new base would not have freed a whole segment. Holding the horizons back now counts as a reason for one.
- **A long merge let the logs grow.** One thread did both, and at 15,000 transfers a second the logs reached 1.6 GB behind merges of 630 MB. Merges and snapshots now get a thread of their own, and sealing goes on beside one that lasts. The same load then peaked at 0.55 GB, on a machine that was somewhat less busy.
- **A file that was proved long ago may have rotted.** An upgraded node has months of sealed files that nothing has depended on. Each is read back before any frame that it replaces goes.
- **A merge's inputs were deleted even if a restart found the output lost.** That was harmless while the logs held everything. They are now listed again.
- **A directory with only sealed files counted as empty,** and its next start would have deleted them.
- **Merging copied pieces whole.** Each starts with a header, the shard roots and the frontier, so a ledger with one version a minute paid for those in every version. Files of under 256 KiB together now get new pieces.

## A lost catalog

The design said to prove every file again, which would take hours for terabytes, while execution waits for the tables. A file gets its final name only after its proof, and names the headers at both its ends under its checksums. So the catalog is made again by following those headers back from the logs.
If the files do not reach from the floor to the horizon, the engine does not open until it is asked to repair. A catalog without the missing file would call it a stray when the operator put it back.

Stamps do not record the horizon. A disk image from before a deletion, at the same commit point, finds an outside log too short, and mends it like any other damage. Refusing it would only have led the operator to the same repair.
