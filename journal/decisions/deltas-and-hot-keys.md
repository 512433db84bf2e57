# Deltas and hot keys

## The problem

Every published figure used numbered names, which pack to 10 bytes an entry. With names of 64 hex
digits, 100 million accounts in 1 GiB gave 47,000 tx/s on a disk of 122,000 reads a second, with 1.94
reads and 4,500 bytes written for each Zipf transfer. There were three causes.

1. A key of 66 bytes and a balance of 8 just passed the 72 that an entry held. So every balance took
   a second read, even when its bucket was cached.
2. A change of 8 bytes wrote its whole page of 3.2 KB, and cleaning copied it again.
3. The cache held whole buckets: 3.5 KB for the sake of one hot key.

## The roofline

The disk sets it. With an exponent of 0.99 over 100 million keys, a perfect cache of *n* keys misses
2 × (1 − H(*n*) ÷ 20.8) times a transfer, where H(*n*) = 100 × (*n*^0.01 − 1) + 0.58.

| What the cache holds | Reads a transfer | Limit at 122,000 reads/s |
|---|---|---|
| 200,000 whole buckets | 0.63 | 194,000 tx/s |
| 670,000 keys | 0.56 | 216,000 |
| 1.37 million keys | 0.48 | 252,000 |

So doubling the cache saves only 0.07 reads. Writes and syncs come out of the same disk: in `fio`,
reads of 8 KiB ran at 110,000 a second where those of 4 KiB gave 131,000.

## What was built

The layout was changed in place, and not written again. History, proofs, pruning and repair took no new
logic, and the crash sweeps run on both formats unchanged.

| Step | Format | Flat out | Reads | Written |
|---|---|---|---|---|
| Before | 2 | 47,300 (46,600) | 1.94 | 4,500 B |
| Small values stay beside keys of up to 136 bytes; pages avoid 4 KiB boundaries | 2 | 70,900 (66,100) | 0.83 | 5,100 B |
| Key hashes in entries, deltas, and thin buckets admitted by heat | draft | 118,000 (115,000) | 0.61 | 1,200 B |
| The same with eight prefetching threads in place of four (not kept) | draft | 137,000 (129,000) | 0.63 | 1,200 B |

Medians of three, and the worst, taking turns on 16 cores. The draft's runs were 10 s after a start,
while the first warmer still took a quarter of the disk and 2.4 cores. More prefetching threads only took
that share back, and cost 35 MiB. The warmer was then made to hash only the buckets that it keeps.
`docs/evidence/performance.md` has the figures since.

The parts of each row were not timed apart. What the counters show of each:

| Part | By itself |
|---|---|
| Values in the page | 1.94 reads fall to 0.83 |
| Deltas and smaller entries | 5,100 bytes written fall to 1,200. Hot keys play no part in that |
| Thin buckets | 0.83 reads fall to 0.61, although deltas take a third of the cache |
| The warmer | The first 15 s after a start took 0.70 reads with none. With it, 0.66 over 25 s and 0.63 over 35 s, its own reads included |
| A checkpoint's slice taken in steps, and its nodes prefetched | The shard's lock is held for 2.5 ms, not 8.4 |
| Moving buckets out of half-empty slabs, and a bar that leaves hot keys out of its mean | Holes fall from 8 MB a shard to 3, and thin buckets rise from 26,000 to 34,000 |

## Choices

**One kind of bucket.** A bucket is a list of cells, each with a hash, and with its entries if it is
held. Whole, thin and bare buckets differ only in which cells they hold, so one rewriter and one prover
serve all. Keeping the eight fixed cells and dropping some would have been less work, at 680 bytes a hot
key against 330: by the table above, 0.07 more reads.

**Folding when the page is in hand, not a sweep.** A bucket whose delta is long simply becomes dirty,
which the released format does at every change. That needs no new file, read or crash rule. A sweep in
hash order would write about 300 bytes less for a transfer, by a simulation of both, and needs no cleaning.

**Deltas name keys by 16 bits,** not by their slot in the page, because a thin bucket does not know
the slots. A cell is at most 8 bits deep, so it can tell whether those 16 are unique.

**Heat is in the chain.** It then travels through entries, deltas and tombstones with no code of its
own. Slots keep a warmth that does not change with time, so eviction samples 64 slots and reads no bucket.

**Keys stay in the base and the log.** A proof of a present key takes the key from its caller. A key
never changes, so export reads it from the base, in runs, whatever has happened to its value. Only a key
that is newer than the base takes a read of the log.

**Recent versions keep their page's address** and a snapshot of the open files. The other way, undoing
later versions over the tip's bucket, needs rules for inserts and splits.

**Hot keys are not in the checkpoint.** That would give a warm cache at once, but make a start read as
much as the cache holds.

## Wrong guesses

- That a block's memory is what it asks for. Buckets change size at every change, and the first run
  peaked at 1,200 MiB of 1,024. Charging holes to the cache was not enough by itself, since evicting makes holes.
  Charging them in the released format too took a 512 MiB validator on 64-digit names from 478 MiB to 458.
- That a peak of 1,020 MiB in one run meant that the bound held. In a control group of 1 GiB both formats were
  killed under uniform traffic, at 1,031 and 1,058 MiB: four prefetches each held 18 MB of pages. Rounds of
  reads are now half as large, and the state leaves 80 MiB for buffers where it left 32.
- That the warmer could load pages like any reader and let eviction sort it out. It hashed all two
  million buckets, and ran for over 20 s.
- That the mean heat of evicted buckets shows what a cold key is worth. Buckets are seen because of their hot
  keys, so the mean was too high and the bar kept good keys out.
- That timings on a busy machine would at least rank options. The same `fio` run gave 84,000 to 144,000 reads a second.

## What it cost

The three cuts to the cache (a twelfth set aside, the larger buffers, and holes charged on top of the fixed
slack) apply to every name. With 30 million accounts in 384 MiB, numbered names fell from 133,000 tx/s to
104,000, and the peak from 314 MiB to 281. The cuts were not timed apart. Holes and slack count partly used
slabs twice, which is the first thing to take back.

## Left for the format's release

The draft is not a release because history and sync must change the same files, and there should be one
migration. Readers take both codings as they come, so that migration can be a new marker and nothing
else for the state. Still open: the tree takes 96 bytes a bucket and is loaded whole; each shard has a fixed
sixteenth of the memory; recovery reads pages; dropping prepared versions reopens the state; links into
history are positions in one node's log; and a transfer costs about twice the 40 µs aimed for.
