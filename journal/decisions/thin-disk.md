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

Since [format 5](data-format-5.md) a base is runs of sectors with parity. Its codec stores each sector's checksum, which adds about a byte for each record of 512, and works the parity out again. The run below is from before that.

## The largest run so far

One run, of 40 million records and a million accounts, with 2 GiB a node. All processes shared four cores with other work, at a load average of
140 to 220 on 32 cores, and the files were in memory. **Trust the counts. The times say little, and have no device's latency.** Nothing larger has been run on this layer.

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
By extrapolation, four billion keys take 9 to 14 GB a node, and 18 GB of index. An index holds at most 2^32 - 1 keys.

**The bad sector was a surprise,** and the first guess, that the layer was slow at small reads, was wrong. A profile of a second run, of 32 million records and
with no follower, showed the repair generating the whole genesis again. When no peer holds version 0, `GenesisRepair` checks the genesis's root before it takes one block
from it. So that pause grows with the whole state, and not with a shard.

## What a run does not show

- A device's latency or bandwidth, its power cuts, or a full disk of the true size. Reads of bases and pages run on the caller's thread, one at a time.
- Processor time without the layer's. A read of a page makes and hashes its values again, which slows cold reads and so recovery.
- A start without the layer's part in it: opening a file reads all its records, which is about 1.4 bytes a key.
- An old state. Sealed files, backups, logs and changed entries are stored in full, and overwritten bytes keep their space until their file is removed.

Commands that open a stopped node's data, such as `verify`, have no thin disk, and refuse it.
