# The paged state layout

Figures are from `bench/state` (`state_benchmark`), which runs the state alone with every sync on.
Unless one says otherwise it is a single run on a 32-core EPYC that other jobs kept at a load of 50
to 150. Reads and bytes are counts, and can be trusted. Times are pessimistic, and CPU times are
perhaps double what a quiet machine gives. An "update" is one pick of a Zipf key, repeats included,
in blocks of 4,000, so a transfer is two.

## The problem

At 100 million accounts in 1 GiB the disk gives about 130,000 reads a second, and the RocksDB layout
spends several on each cold key. The plan was a log for each shard, 4 KB pages that hold leaf hashes,
and a cache of hot keys with their sibling hashes.

## Pages hold no hashes

An account is 23 bytes, and its two hashes would be 64 more. Across 16 lanes a bucket of 48 keys
hashes in a few microseconds, far less than a read costs. So a page is only keys and values, about
1.1 KB, and is hashed again whenever it is read. That also checks it against the tree for free.

This changed the cache too. These were reasoned about, not built:

| Option | Why not |
|---|---|
| Hot keys with their siblings | Six times as many hot keys, but a checkpoint must then read each dirty key's page to write it, and a bucket's other 47 keys no longer hit by luck |
| Pages in fixed slots | Each cold update would be a random write beside its random read. Appending makes them sequential, at the price of cleaning |
| Least recently used | By Che's approximation it misses about 0.72 times a transfer where counting uses misses 0.6. The count costs a spare byte in each node |

Measured with counted uses: 0.304 reads an update, at 100 million accounts and 726 MiB.

## Bucket size

25 million accounts in 240 MiB, 8 million updates, 512-byte sectors:

| Split at | Tree, bytes a key | Reads an update | Written an update | CPU an update |
|---|---|---|---|---|
| 16 keys | 8.6 | 0.409 | 358 B | 10.6 µs |
| 32 | 4.3 | 0.404 | 591 B | 11.7 µs |
| **64** | 2.1 | 0.351 | 950 B | 16.1 µs |
| 128 | 1.1 | 0.373 | 1,764 B | 26.4 µs |

The tree's size is computed from the node counts. Small buckets write less, but their tree crowds
out the cache, and they break the bound of three bytes a key. 64 reads least. The size is not even:
just after most buckets have split they hold about 37 keys, which is 2.7 bytes a key.

## Proving old versions

Logging every changed hash would cost about 500 bytes an update. Logging none makes a proof rebuild
the shard. In between, the log keeps the nodes of every Nth level, and a proof recomputes the rest.

| Levels between tiers | History an update | Reads an old proof | p99 |
|---|---|---|---|
| 4 | 77 B | 506 | 6.7 ms |
| **6** | 63 B | 1,113 | 23 ms |
| 8 | 45 B | 2,543 | 26 ms |
| no tiers, at a tenth of the keys | 22 B | 1,885, of 11 KB each | 229 ms |

These ran in memory-backed files, so the reads are the figure to compare. On the disk, at 100
million keys, six levels took 1,437 reads. Eight looks good at this size, but its worst case has
16,000 keys under the last tier, each with a history to search, and six has 4,000.

Two choices made tiers simple. A tier record holds the hash that the node had *before* the version,
so no record is needed at genesis and pruning owes them nothing. And a record's level in its skip
list comes from its key and version, not from a count, so a tree that is rebuilt from a newer base
arrives at the same lists.

My first sketch missed a case: a version from when the state was small. Its few keys are now spread
over millions of buckets, with no tier records. Logging a bucket's body when it splits fixes that,
for about 60 bytes a new key.

Periodic snapshots of the upper tree, with a scan of the log since, were only reasoned about. They
are fast at 100 million keys and take seconds at 4 billion.

## Checkpoint spacing

2.5 million accounts, all cached, in blocks of 10,000. This is a quarter of the cached case, so the
default of 256 MiB corresponds to the third row.

| `replay_bytes` | Written an update, log included | CPU to recover |
|---|---|---|
| 4 MiB | 228 B | 0.8 s |
| 16 MiB | 90 B | 1.3 s |
| **64 MiB** | 47 B | 2.0 s |
| 256 MiB, so no checkpoint in the run | 24 B | 4.1 s |

At full size the default recovered in 0.8 to 2.0 s, with 8 s of CPU over 16 threads.

Replay does not repeat the commits. It merges megabytes of frames into one rewrite, so a hot bucket
is hashed once. When the state is larger than memory the spacing is set by the dirty quarter of the
cache, and recovery at 100 million keys took 0.71 s and 33,700 reads.

A full copy of the tree would stall a shard for tens of milliseconds at full size, so each
checkpoint carries a slice of it instead.

## Where an update's time goes

I expected hashing, at about 1 µs. The first profile of the cached case had it at 9%, behind the
allocator at 21% and cache misses for most of the rest.

| Step, 10 million accounts, blocks of 40,000 | CPU an update |
|---|---|
| `shared_ptr` to a bucket with a `std::string` | 6.7 µs |
| One block for each bucket, from slabs in huge pages; hash jobs that point at their inputs | 4.9 µs |
| Tier chains out of a hash map; prefetching | 3.6 µs |

The machine's load differed between these runs. jemalloc and mimalloc, preloaded with huge pages,
took the whole node from 18 to 14.5 µs a transfer, but an embedded engine cannot choose its host's
allocator. Fetching paths again just before planning, and reserving buffers, moved the profile but
not the total beyond the noise.

The pool first took its regions from the general allocator, and counted only live bytes. Partly used
slabs then put a 512 MiB node at 531 MiB, so the cache now pays for them.

## What limits the large case

The whole node reached about 100,000 transfers a second against a goal of 150,000, with the disk at
65,000 reads a second. I suspected checkpoint writes, syncs and back-pressure, so one process on 16
cores of an otherwise idle virtual machine ran each variant for 3 s. These are from the first of three
passes. In the other two the host took away much of the CPU, and the same setting gave 35,000 to
96,000.

| Variant | Thousand transfers a second | Thousand reads a second |
|---|---|---|
| Unchanged, three times | 106, 89, 111 | 67, 55, 67 |
| **Four prefetch threads, six blocks ahead** | 114 | 71 |
| The same, with 64 or 256 reads in flight | 112, 93 | 69, 58 |
| Reads aligned to 512 bytes, a third of the bytes | 106 | 64 |
| Sync rounds at least 30 ms apart | 103 | 63 |
| Pages written 256 KiB or 8 MiB at a time | 95, 103 | 58, 62 |
| One or eight checkpoint threads | 101, 97 | 61, 58 |
| Checkpoints twice as far apart | 91 | 55 |
| No cleaning, which is not safe to keep | 118 | 70 |
| No syncs, likewise | 104 | 63 |
| No checkpoints, likewise | 127 | 81 |

Commits never waited for a checkpoint, and reads stayed at 0.60 to 0.63 a transfer. So all three
suspicions were mostly wrong: with hardly any writes the reads still stop near 80,000 a second. More
prefetch threads beat the run before them by 8 to 14% in each pass, which is within the noise, and
were kept. The rest were dropped. That machine's own read rate was not measured in the same run, so
whether the device or the read path sets the limit is still open. On the development machine `fio`
gave 97,000 to 146,000 reads a second from one 150 MB file.

It was the device: see [Packing pages](packed-pages.md), which also changes the sizes and the cache
described above.

## Fresh against aged

`tallyfold bench` on 6 million accounts with `--memory 96MiB --threads 4`, Zipf, three turns of 3 s
each. The aged state had first taken 10 million uniform transfers in 4 GiB, which rewrites about 97% of
the keys. The machine was fully busy with other work, so trust the counts and not the times.

| State | tx/s | Reads a transfer | Bytes written a transfer | Proof p99, new and old | Start | Peak memory |
|---|---|---|---|---|---|---|
| Fresh | 14,400, 13,300, 10,500 | 0.97 to 0.99 | 1,900 | 0.2 to 0.5 ms, 7 to 8 ms | 0.13 s | 93 MiB |
| Aged, first turn | no result in 30 s | | | | | |
| Aged, second turn | 10,700 | 1.03 | 4,100 | 1.4 ms, 31 ms | 8.9 s | 154 MiB |
| Aged, third turn | 12,500 | 1.02 | 2,500 | 0.6 ms, 31 ms | 0.11 s | 97 MiB |

Age costs about 5% more reads, and four times as long for an old proof. The surprise was the first two
starts. The likely cause, not traced, is that a process with 4 GiB leaves far more changed buckets
than 96 MiB can hold, so the replay is slow and passes the bound. The benchmark's own three cases have
not been measured aged.

## Three sizes, and 2 TB

The projection is [below](#three-sizes-and-2-tb).

## What the fault tests found

- Repair kept frames that were whole but belonged to an abandoned block. A mended log that does not
  end as the marker says is now made again from the floor.
- Frames that a repair had made, and whose sync had failed, were trusted by the next repair. They
  are now cut.
- A shard swapped in from a twin that differed only at an old version served that version. Old reads
  now compare the shard's frame, the Merkle log and the header.
- A statement on a restarted node that was pruning asked for headers that had just been dropped, and
  reported damage. The state now learns the new floor before any ledger file goes.

## Three sizes, and 2 TB

The first three columns are from `bench/state`, one run each, with numbered names, on release 0.2.0 or earlier.

| | 10M accounts | 25M accounts | 100M accounts | 4 billion records of 512 B, **extrapolated** |
|---|---|---|---|---|
| Tree and base index in memory | 27 MB | 56 MB | 220 MB | 9 to 15 GB |
| Written by the load | 0.30 GB | 0.75 GB, scaled | 3.0 GB | 2.3 TB, and up to 0.4 TB of dead pages later |
| Reads for a cold update | 1 | 1 | 1 | 1 |
| Reads for a cold proof | 1 | 1 | 1 | 2 |
| History an update, beyond its value | 62 B | 63 B | 73 B | about 110 B |
| Reads for an old proof, within 1,000 versions | 450 | 340 | 360 | about 1,500 |
| Read to load the tree | 14 MB | 29 MB | 118 MB | 6 to 11 GB |
| Time to load it | 0.02 s | 0.02 to 0.19 s | 0.14 s | 5 to 10 s |

The last column scales 15 million measured records (585 bytes each on disk, 0.36 reads an update in
177 MiB) and adds one tier. Replay is bounded, and adds about a second at any size and any length of
history. Loading the tree is not bounded, so the goal of 2 s would be missed beyond about a billion
keys.
