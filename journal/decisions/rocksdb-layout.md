# The RocksDB layout

## The problem

The first cluster needed state shards and a Merkle store at once, and every later figure is a ratio
to them. A slow baseline would flatter the paged layout, so this one had to be what a competent
user of RocksDB would build. It lives in `bench/rocksdb`. The tag `first-cluster` (4112ea7) has it
as the node's own layout.

## Choices

All of these were reasoned about, not measured against their alternatives.

- **Reads go through the tree.** A versioned key (`key hash, inverted version`) is usually read
  with a seek, which cannot be batched and must look into every level. An update needs the key's
  tree path anyway, so the leaf holds the version of its entry and every read is an exact
  `MultiGet`. Lookups then never miss, so the last level needs no filter, and an absent key costs no
  read of a shard. A second table of latest values would do the same at twice the writes.
- **Leaves lie in their parents**, which saves one node for each key, and one read.
- **Node keys start with the version.** The Merkle database is then append-only, and compaction
  only moves its files.
- **One cache of the newest node or entry at each path**, in front of RocksDB's block cache. Hot
  keys are scattered one to a block, so caching blocks wastes most of the memory. Uncommitted
  records cannot be evicted, which lets the write batches run on the engine's writers, beside the
  next block.
- **A cut reads the progress records**, which list each version's key hashes. That is 32 bytes an
  update. Without them a cut would scan the whole shard.
- **Loading ingests table files**, compacts once, and builds the tree in one scan of each shard.

## What was wrong at first

`bench` reads a state that fits in memory once before it times it. In random order that took over
100 s for 10 million accounts on a busy machine, since each key missed the block cache. The layout
now fills its cache in key order when it opens, if the state fits.

## Limits

It never prunes, and RocksDB does its own I/O, so the fault-injecting disk cannot reach it. That
is why the sweeps and the simulation run only on the paged layout. RocksDB 7.8 from Debian is built
without io_uring, so reads are spread over four threads for each core. Its write-ahead logs go
through the page cache.

The figures are in [comparison.md](comparison.md).
