# The log

Twenty-two stores and the vote log need the same things: append a version, make it durable with its
progress marker, cut back to any version, read a few bytes from anywhere, and notice damage. They
also need all that with no memory per version. [The format](../../src/log/README.md) is the result.

Figures are from `bench/log`, on ext4 without a journal on a virtual disk with 4,096-byte sectors,
while other builds ran on the machine. They compare options; they are not product figures.

## Checksums for each sector, not for each record

Reasoned, not measured. With one checksum for a frame, reading a 60-byte record means reading and
hashing a frame that may be megabytes. With one for each record, every store must add its own, and
a scrub must parse. Twelve bytes in each 512 cost 2.3% and give checked small reads, a scrub that
knows no store, and detection of misdirected writes, since the checksum is bound to the place.

They do not catch a lost write that leaves an older valid sector at the same place. A cut truncates
the file, so such a sector cannot outlive a recovery, and a whole-frame read checks the chain too.

## No index from version to position

An index file for each store would be a second thing to sync, cut, prune and repair. Instead each
sector says how far back its frame starts, which makes the log searchable by itself. Frames are
roughly even, so the search interpolates, and every third probe halves the range to bound the worst
case. Measured, with random versions and frames whose mean size swings sixfold:

| Versions | Reads for one search | Time |
|---|---|---|
| 10,000 | 2.0 | 78 µs |
| 100,000 | 4.0 | 156 µs |

## Appending, not writing zeros ahead

A sync that must record a new size costs more than one that need not. One commit of 22 parallel
writes and syncs, 400 commits a run, the range of four runs:

| Way | 4 KiB each | 44 KiB each |
|---|---|---|
| The log | 1.3 to 1.9 ms | 1.5 to 2.3 ms |
| Plain appends | 1.4 to 2.0 ms | 1.5 to 2.3 ms |
| 1 MiB of zeros written ahead, and counted | 0.8 to 1.2 ms | 1.3 to 1.9 ms |

Zeroing ahead saves about half a millisecond on small frames, out of a budget of 20, and less
on large ones. It writes every byte twice, gives each idle node 22 MiB of zeros, and makes a
file's size say nothing about whether a store is ahead of the marker. So the log appends. The
log's own encoding and checksums are lost in the noise of the same rows. Fewer zeros, for small
frames only, were [later tried in the node](small-commits.md), and dropped too.

## Padding to the physical sector

A drive that emulates 512-byte sectors rewrites 4,096 bytes to change one, and a power cut can tear
all of them. So frames are padded to the physical size that the kernel reports. On such a drive the
22 frames of a commit waste about 45 KB together: 22 bytes a transfer in blocks of 2,000, and 300
in blocks of 150. Packing several versions of one round into a sector would save some of that under
backlog, but the log could then not be cut at every version without rewriting committed bytes.

## Segments of one size

The first plan ended a segment at a frame's end, and named it by its first position. Then a missing
file shows only when its neighbour's size is looked up, so recovery would open every segment. With
one size, and the range in the name, the listing alone shows a gap. Frames cross segments, which
costs a second sync in that commit.

## Reads in flight

The device gave 130,000 random reads a second with up to 128 in flight, and far fewer with 512. A
semaphore for the node would let a block's thousands of prefetches queue ahead of a client's one
read. Instead each batch takes an equal share of the 128, recomputed as it goes, and a single read
is a plain `pread`. One thread reads 166,000 scattered 200-byte records a second through the log.
