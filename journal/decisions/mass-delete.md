# Getting space back after a mass delete

## The problem

A deleted key keeps its hash and its chain, so that history can find it. That is more than a small account took, and it stayed until its bucket happened to get a new page. Buckets never merged.

## The design

[An earlier entry](running-a-billion.md#a-mass-delete) said that a sweep or a merge must be logged, and so needs a new format. That was wrong for both.

- **Pages come back beside commits.** After a new base, pruning samples 32 buckets of the shard. If a quarter of their entries were deleted before that base, it sweeps the shard, and waits for checkpoints as it goes. Replay takes its splits from the log, so it does not care which deleted keys a bucket still has.
- **Nodes come back at a start.** If the lengths of the pages say that two thirds of the buckets can go, the shard builds a new tree from its pages. One checkpoint replaces the old ones. It keeps each node that the remaining log splits or has a tier record of, so the whole log still fits.
  The base loses its outline, as one that is fetched from peers already does, and a rebuild takes the shape from the log.

No stored byte has a new meaning, so there is no feature bit. The build of af57902 verified, served, grew and rebuilt a follower that had merged after 980,000 of a million keys were deleted. These lost on paper:

| Option | Why |
|---|---|
| Logged merges, beside commits | Pages are sealed with their node's id, so ids cannot be compacted without rewriting them. It would change replay, undo, checkpoints and the format, for two bytes a deleted key, which new keys use again anyway |
| A new tree built in the background | Frames of the old shape keep coming, and no checkpoint can hold a version before it commits |
| Discarding the checkpoint, as a repair does | It drops the pages before their replacement is known to be good, and replays the whole log |
| A pause that the node takes by itself | All the validators would take it at about the same time |

## Results

A throwaway program deleted 18 of 20 million keys of 18 bytes, in 512 MiB on tmpfs, with 100 versions retained. This is one run, which was restarted halfway through pruning.

| | Pages, MB | Checkpoints, MB | Base, MB | Resident, MiB |
|---|---|---|---|---|
| Loaded, at a start | 295 | 25 | 574 | 136 |
| After the deletes | 1,692 | 202 | 574 | 564 |
| After about two minutes of pruning beside commits | 73 | 67 | 73 | 290 |
| The next start | 46 | 6.5 | 72 | 133 |

Resident memory includes the cache, so the checkpoints are the better measure of the tree.
The start that merged the last eight shards took 5.0 s of processor time, and the next took 2.1. By extrapolation that is 2 s on 16 cores for each 100 million former keys, once.

## What is left

- The nodes wait for a start, and that start can miss the goal of 3 s.
- Tier nodes that recent traffic has touched stay. Under heavy traffic that keeps up to 131,000 buckets, or 8 million in a state that had over 300 million keys.
- A node that never prunes keeps every deleted key's hash.

An attempt ran the merge at the end of a shard's sweep, with blocks held back until the tip was committed and had a checkpoint. The expected failure passed, and so did commits beside it.
But a read that waits for a page during the swap still names the old tree, and a throwaway test of that crashed. So do prefetched blocks, and the merge deletes the old tree's pages. Holding all of them back as well is the pause that lost above, so it was withdrawn.

The wait for a start is a known issue. `Shrinking.NodesComeBackWithNoStart` counts the checkpoint's nodes, and is expected to fail.
