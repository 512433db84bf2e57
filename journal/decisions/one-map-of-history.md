# One map of a node's history

**Problem.** Two functions decided which versions a node has: one for `status` and the counts of holders, and one for offers to peers and backups. They disagreed on lost state and cold volumes, and both ignored damage in the logs. An offer had one flag for "may gain versions", which every gap set. So damage counted as held, backups stopped at it, and they waited for gaps that nobody could fill.

**Choice.** `MapHistory` lists the holes, each with a kind and whether it may close. The statistics and every offer carry that list, and both functions are gone.

## Finding the versions of a bad frame

| Option | |
|---|---|
| Note only the version that a read asked for | A lost segment takes thousands, and the list of damage has room for 64. A peer would learn one version for each try |
| Search outwards by version | Each step may scan the whole patch |
| **Look for the whole frames on each side of the bad sector** | The repair already does so. It runs at once, and again at each start, so nothing new is stored |

## Whether a hole may close

| Option | |
|---|---|
| Ask the counts of holders | They are rumours, they keep dead members, and an embedder has none |
| Let the backup decide from all offers | It may have been given only one node |
| **It may until the node has looked for another copy** | The filler, the repair and the fetching of lost files each note how they ended |

## A backup does not rely on the map alone

No map can say which old states a bad frame of a shard takes. In a ledger of 40 versions, six such frames cost the start at version 0 in three cases, and the first whole state was then 7, 16 or 21. A bad frame of the accumulator took the proofs of one to three earlier versions too. Marking all logged versions would have skipped starts that work. So the map names only what is certain, and a plan that fails twice is followed by probes. That replaced a rule which passed over the whole span.

A run with `--since` now saves what follows a damaged start. The next such run must not fail for starting below the oldest backup, so that refusal is gone.

## Sealing past a hole: built, and taken out

The sealer took the next gap of the catalog above each hole that a repair had left. It worked: with bad frames at 10, 11 and 25 of 40, it sealed 1 to 9, 12 to 24 and 26 to 40. But it freed nothing, since a horizon is one cut and cannot pass the hole. And it did harm. A resync then set aside 0 to 40 as one range with holes in its tables, which could not be served, and versions 0 to 9 went with it.

To free the logs, the live range must end at the hole and a new one start above it with snapshots. That is what a resync does, and it was not built for a running node. `Holes.TheLogsAboveOneThatNobodyCanMendAreFreed` is expected to fail.

## Records with no starting state

If a shard's base is lost before a resync and no peer has that version, the range is set aside with its records and no start. Records say what changed, and not what the other keys held. Pages are no substitute, since they keep only the hash of a long name or a large value: [each of 200 sampled names](../bugs/a-discard-deleted-the-logs-of-stores-that-could-not-open.md) was in a base and in no other file. So no fix can restore those versions from that node alone.

A backup of only the records would be easy to write, but no command could use it, and `verify` would fail for good. The records do continue a directory whose backups reach the range, and a test shows that they restore then. The rest is a limit.
