# Mending once the old logs are gone

## The problem

Every repair of a shard replayed its log from the base, and a damaged sealed file was deleted and sealed again from the logs. A horizon ends both.
Replay also took ever longer: one bad sector had stopped a validator for 69 s after 18 million transfers.

## What it gives

These are one or two runs each of `bench/mending.py`, with a million accounts, one validator and a follower. Each figure is a client's longest wait for a commit, in ms, from the damage until it was mended.
The machine had five times as much work as cores, and a shared disk, so the first row is the noise.

| Damage | After 1 million transfers | After 10 million | Before this change, 1 and 10 million |
|---|---|---|---|
| None | 77, 56 | 173, 145 | 87 and 126 |
| A sealed sector | 106, 45 | 257, 54 | |
| A table | 196 | 75 | |
| Records | 75, 256 | 488, 188 | |
| A page | 84, 181 | 78 | 3,261 and 5,106 |
| A sector of a log | 1,091, 2,857 | 1,122 | 2,112 and 13,274 |

Only the last row stopped the node. The noise is too high to show that the others stay under 100 ms.

In another run, with three million accounts in 256 MiB and 3,000 transfers a second, 80 random sectors of pages were spoiled in 24 s. The 79 mends took 32 ms at the median, 88 ms at the 90th percentile and 246 ms at most. There was no rollback, and `verify` passed.

## Rebuilding a shard

Sealed files hold no bucket boundaries, and a logged split replays only on the bucket that it names.

| Option | Outcome |
|---|---|
| Seal through the commit point, build pages there, and move the horizon. This was the plan | Not built. Sealing reads the very log that is damaged, and the newest versions would have lost their marks |
| Build at the horizon, and always write the log again from the write sets | Not chosen. It drops a whole log because a checkpoint is lost, and fails where the write sets are damaged or are not the updates |
| Store the outline with each horizon | Not built. It is one more file to write each minute, and it is lost with its folder |
| Derive an outline from the log | Chosen |

The log names every bucket that splits and every tier node that changes. Anywhere else, the shallowest buckets with room for the keys that the log adds are never deeper than the lost ones, so no node needs a history that the log lacks.
The sealed files then simply take the base's place, and the old steps of a repair stay as they were. A log that is lost starts again at its horizon's position, so a repair never changes a horizon.

A lost folder takes the shard's tables with it, and making them again reads all the records. That was the first version, and its pause grew with history.
Now peers give the shard at its horizon as a snapshot, and the tables follow in the background. A node with no peers still reads all the records.

## A bad page

Whoever meets it scans the bucket's keys in the sealed files, applies the short log, and checks the bucket's root. The bucket is then dirty, like any other, so no step of its own has to survive a crash.
It hashes every key in the shard's log to find the bucket's. After 64 such mends, or with over 512 MiB of log, the node stops and searches all its pages instead.

## Lost sealed files

- **A lost file stays in the catalog,** and one change replaces it. Giving it up would have made a gap for every reader, and deleted the pieces that were still whole.
- **The existing requests to peers were not enough,** though the plan said so. Records hold each version's 16 shard roots, which nothing else keeps, and two round trips a version would be slower than a distant ledger grows. So there is a request for roots, and batches of history can carry records.
- **A root that is a leaf comes with the two hashes behind it,** since no hash covers a shape. Fetching its entry instead [stalled](../bugs/nearly-empty-shards-stalled-mending.md). An inner root is [believed only for its hash](../bugs/a-leaf-passed-off-as-an-inner-root.md).
- **The host's thread fetches records, and the sealer only publishes them.** A silent peer would otherwise hold up sealing and rollbacks.
- **The scrub of sealed files moved from the sealer to the main scrub.** A peer's read-back, which licenses a resync, would otherwise have vouched for the logs alone.

## What went wrong on the way

- The repair cut a log before it knew that the shard could be built again. That was safe with the base and the whole log at hand. It now cuts last, and reads the sealed files back before it drops any page.
- Under retention a table may outlive its records. Once a snapshot from peers had made the shard whole, nothing fetched the base that replaces such a table.
- An archive did not open if the records at its seam were lost, so one lost file hid all older history. Of 120 simulated runs of six random faults each, 11 failed, and none does now that the catalog's hash of that header is used.

A model's review then spoiled, cut and deleted up to four kinds of file at once in loaded clusters, with kills during the repairs, with and without peers, under retention, and across changes of validators.
It also spoiled pages beside splits, proved reads and kills, and over 300 were mended with no rollback. The bugs that it found each needed two losses at once, or a slow disk.

## What remains

A file of records can [now be fetched in part](../bugs/lost-records-were-fetched-whole-or-not-at-all.md). While one that reaches the horizon stays lost, the logs grow.
A bad sector in a log still pauses the node, for a time that grows with the shard.
Damage inside a sealed file was [forgotten at a restart](../bugs/sealed-damage-was-forgotten.md) in 0.4.0.
