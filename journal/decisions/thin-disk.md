# A thin disk, to run a node at full size

**The problem.** The target is a node of 2 TB that syncs 500 GB. The test machines hold a few tens of gigabytes, so every figure
for that size was extrapolated, and work that grows with the state could not be seen.

| Option | Verdict |
|---|---|
| Compress the files | Values are random, and pages are mostly hashes |
| Scale the thresholds down | It hides the fixed depths and counts, which are what fails at size |
| Drop values, and skip the checks on them | The node under test would no longer be the product |
| **Store a generated entry as its place in a list of the keys** | Chosen. The engine is unchanged, and checks its own seals and roots on what comes back |

## The design

It is in `src/lab/thin`, and lies beneath the disk that injects faults.

- The index lists the generated keys' numbers in order of hash. Nodes share it.
- A codec for each format, bases and pages, cuts a write into pieces. A piece is literal bytes and runs of places in the index.
  A codec replaces an entry only after making it again with the real generator and comparing. So when a format changes, the cost is space, never data.
- A file is a list of checksummed records, of its writes and truncations. A torn last write is dropped whole, and any other bad record is reported.
- All other files pass through, except the marker.

| Question | Not chosen | Chosen |
|---|---|---|
| Finding a key's place | A dense list at 4 bytes a key, searched by interpolation, as a first sketch did | Pages that each hold an equal share of the hashes, at 4.4 bytes. One read finds a key and checks that page, and threads write pages in any order |
| Reading the index | Mapping it. Its pages count as the node's memory, so the node empties its cache, and the sketch had to patch that count | Reads through `Disk`, which also lets the tests run in memory |
| Refusing a program without the layer | A file that says so, which earlier releases ignore: they would see damage, and repair it | A page before each copy of the marker, which is itself a marker of format 9000. 0.4.1 refuses it too. It names the index, so another index is refused |
| How a node gets it | With `--allow-faults`. That layer remembers every unsynced sector, and a genesis leaves whole bases unsynced | An option of its own. The run allows faults only after the genesis and the sync |
| Free space | A fixed figure | 200 times the real one, so that it falls as the real disk fills |

Since [format 5](data-format-5.md) a base is runs of sectors with parity. Its codec stores each sector's checksum, which adds about a byte for each record of 512, and works the parity out again. The first run, below, is from before that.

## 602 GB

    bench/full_size.py --dir DIR --records 990000000 --memory 8GiB --copy --seconds 60 --strike-seconds 1020

The steps ran in three calls, with `--keep` and `--skip`, and the follower's files were copied by hand. The build from before [regions](tree-on-demand.md) founded the state, so the run also shows that upgrade.
The validator, its stubs and the load shared four cores with other work, at a load average of up to 200 on 32, and got one to three. The follower ran on the others, at low priority. The index was in memory, and the nodes on a real disk.

| Step | Result |
|---|---|
| Index | 4.4 GB, in 31 s and 490 s of processor time |
| Genesis | 601.7 GB, stored in 4.3, in 24 minutes and 6,960 s of processor time. It peaked at 4.7 GB of memory |
| Load | 14,711 transfers a second over ten minutes that had one recovery, with a median of 78 ms |
| 5 kills | Recovery took 8.2 to 13.8 s, and commits paused for 11 to 18. A lone validator also listens for others for 2.4 s |
| 9 failed writes, in 9 stores | 9.0 to 12.7 s, and 10 to 18 |
| 5 full disks, of 5 s | 8.3 to 13.0 s, and 9 to 18 |
| 4 bad sectors in a base, and 1 in pages | No recovery. The longest gaps were 0.5 to 2.7 s, and 1.1 to 1.6 with no fault. Two pages were made again in 123 ms |
| End | One root on both nodes, at version 29,011, after 21 minutes. Each stored 8 GB |

One recovery of 12 s was sampled. For 4.5 s the layer read its lists, 2.4 GB, one file at a time. The tree then took 4.8 s, and 8 s of processor time. The replay took 2.8 s, mostly to make pages again at 200 us each.
The earlier build took 13 to 54 s on the same state, but it also had the slower layer, so the two cannot be compared.

What it showed:

- **The files from before regions were never removed,** so starts kept reading them. That is fixed.
- **The layer read pages one at a time,** and held the node to 5,300 transfers a second. Twelve threads now do it.
- A failed write that struck a sealed file needs no recovery, and the script waited for one. It now names the log.

**2 TB did not fit.** At these rates it takes 8.3 hours of processor time to found, 18 GB for the index, and for each node 17 GB, 8 GB more in half an hour of load, and 16 GiB of memory. The load wants twelve idle cores.

## The first run

One run, of 40 million records and a million accounts, with 2 GiB a node. All processes shared four cores with other work, at a load average of
140 to 220 on 32 cores, and the files were in memory. **Trust the counts. The times say little, and have no device's latency.**

    bench/full_size.py --dir DIR --records 40000000 --accounts 1000000 --memory 2GiB --seconds 15

| Step | Result |
|---|---|
| Index | 185 MB, in 8 s |
| Genesis | 23.6 GB on the node's disk, stored in 140 MB, in 94 s |
| Load | 14,985 transfers a second, with a p99 of 171 ms |
| Sync under that load | 25.8 GB written, and serving after 341 s. It then stored 1.7 GB, nearly all of it the load's history and changed pages |
| Kill | Commits paused for 10.7 s, of which recovery took 7.6 |
| Failed write | Commits paused for 7.5 s |
| Bad sector in a base | Commits paused for 80 s, and the node read 3.4 GB |
| End | One root on both nodes, at version 22,998 |

After genesis a key took 0.94 bytes in bases, 0.48 in pages, 0.51 in the bases' own indexes and 0.3 in a checkpoint, and 3.4 with all other files.
By extrapolation, four billion keys take 9 to 14 GB a node (17 since format 5), and 18 GB of index. An index holds at most 2^32 - 1 keys.

**The bad sector was a surprise,** and the first guess, that the layer was slow at small reads, was wrong. A profile of a second run, of 32 million records and
with no follower, showed the repair generating the whole genesis again. When no peer holds version 0, `GenesisRepair` checks the genesis's root before it takes one block
from it. So that pause grows with the whole state, and not with a shard.

## What a run does not show

- A device's latency or bandwidth, its power cuts, or a full disk of the true size.
- Processor time without the layer's. A read of a page makes and hashes its values again, which slows cold reads and so recovery.
- A start without the layer's part in it: opening a file reads all its records, which is about 1.4 bytes a key.
- An old state. Sealed files, backups, logs and changed entries are stored in full, and overwritten bytes keep their space until their file is removed.

Commands that open a stopped node's data, such as `verify`, have no thin disk, and refuse it.
