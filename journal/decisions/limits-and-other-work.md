# The largest inputs, and the work beside the main job

**Problem.** Everything had been tuned on transfers in blocks of 2,000. The largest legal inputs
were untried, and the other commands had not been timed at two sizes.

All figures here are single runs on a 32-core machine that other jobs kept at a load of 100 to 1,600.
CPU seconds, peak memory and bytes moved can be trusted. Wall times cannot, so they are left out.

## The largest blocks

Every edge gave the model's roots at the first try. Memory was the trouble. Peak resident MiB of
`replay --memory 128MiB`:

| Blocks | At first | Parsed in parts, packed in rounds | Updates point into write sets, 4 threads |
|---|---|---|---|
| 64 MiB in 16 values | 807 | 479 | 467 |
| 64 MiB in 4 KiB names | 762 | 565 | not run |
| 2 million tiny puts, then deletes | 1,372 | 1,020 | 662 |
| 100,000 transfers over 300,000 keys | 337 | 310 | not run |

- The reader kept the line, a padded copy and the parsed document, through the whole commit. It now
  cuts a long line between transactions, and the library parses each part. That also removed a limit
  of 512 MiB on a line, which a legal block of one-byte keys passes.
- A frame's pieces were all packed before any was joined. They now go 2 MiB at a time.
- `replay` read the next block while a huge one was committing. It now waits.
- Pointing updates into the write sets saved a copy of every value, but hardly moved the peak for
  large values. That was a wrong guess: by count of copies, the peak comes later, when the block, the
  engine's copy of two lists, their two frames and the shards' frames are all alive.

Encoding the frames straight from the caller's lists should save one more copy of seven (reasoned, not
built). No such step brings 64 MiB within a small bound, so the manual states the need.

## Small bounds on a large state

With 20 million accounts and uniform transfers, `--memory 128MiB` peaked at 202 MiB in `bench` and
160 MiB in `verify`. The allocator's decay was the first guess, but turning it off left 150 and 133, and
doubled the system time. The heap profile showed the rest:

| Live memory | Remedy |
|---|---|
| 46 MiB of tree, 2.3 bytes a key | None: it is the state's floor |
| 40 MiB of read buffers under two prefetches | A round of reads now scales with the bound |
| 2.5 MiB for each of 16 workers in `verify` | One thread for each 32 MiB |
| 6 KiB or so for each transfer in flight | 80 MiB is held back for blocks, up to half of the bound |

| Peak MiB, 20 million accounts | Before | After |
|---|---|---|
| `verify`, 128 MiB | 160 | 109 |
| `bench`, 256 MiB | 256 | 204 |
| `bench`, 128 MiB | 202 | 145, still over |

The smaller cache has a price: deleting 500,000 records at 256 MiB reads 206 MiB where it read 100.
Holding the same 80 MiB back on a node was a mistake. A node already sets memory aside for serving, so
one of 128 MiB was left a 12 MiB engine, and ran 382 tx/s beside a 256 MiB node's 5,400. Nodes keep
their old share. Large bounds went the other way: 1 GiB peaked at 821 MiB, so the engine now has 872 MiB
of it and not 750.

One validator and a follower with 6 million accounts, through load, a sync of the follower from nothing,
its archive, more load and old proofs: 117 MiB at most under a bound of 128, and 164 under 256.

An archive used to take an eighth on top of the budget, and was built in a 64th, because two callers
each divided by eight. A restored engine now leaves the eighth unused.

## Repair

- A sector that the device cannot read failed recovery for good. Counting every read error as damage
  was rejected: a device that is away for a moment would look like lost data, and the last resort for
  that is to discard it. So a sector must fail twice while its file's label still reads. Finding the
  end of the vote log keeps failing, since damage there would pass for a torn tail.
- `replay` gave up on a deleted shard, and on a damaged old header, though it had all that a repair needs.
- The scrub began again at each recovery, so a node that restarts weekly never reached the end of a
  large disk. A cursor in the overall marker would be exact, but changes a format and ties the scrub to
  commits. A random start needs nothing stored. Both were only reasoned about.

## The other commands

`bench/wide.py` runs each kind of work small and at ten times that. What it showed at first:

| Work | Finding | Outcome |
|---|---|---|
| `verify` | Read 2.2 to 3 times what is stored: a scrub of every sector, then the frames | The ledger stores are read once. Three 64 MiB blocks: 1,748 MiB read, then 1,354 |
| `replay` run again | Read every stored header, in several small reads each | The hashes chain, so it reads one in 256. 3,000 versions, twice each: 0.8 and 1.0 CPU s, then 0.16 both times |
| Blocks of 1 | 88 KiB a version on 4 KiB sectors: 30,000 versions took 2.6 GB | Kept. It is the price of cutting at any version ([the log](log.md)) |
| Opening 2 million accounts | 580 bytes written for each, against 150 at a tenth of that | Kept. New keys are uniform, so each dirties a page once the dirty share of the cache is full |
| Restoring history | Read 2.2 GB where `replay` read 65 MiB | The engine had only half of the memory |
| Old proofs | 3 MiB read and 21 ms of CPU each, against 0.6 MiB and 6 ms at a tenth | [Halved](reading-history.md) |
| Statements | 5 to 8 KiB read for each entry once the log has left the cache | Kept, but [the reads now overlap](reading-history.md) |
| The stream | 100 KiB read for a version of 200 transfers once it has left the cache | Each version was searched for in five logs. It is now [a scan](sync-speed.md#why-a-large-sync-did-not-end) |
| Backing up blocks of 1 | 1.8 ms of CPU and 145 KiB read a version, three times the CPU of committing it | The same scan: 0.2 ms and 49 KiB |
