# Mending the state beside commits

**Problem.** One bad sector in a shard's log, the Merkle log, a checkpoint or a base stopped commits and reads, and the repair then read the whole shard, though the error named the file and the offset. A model's study timed that at 43 s for 500 GB. The goal was a pause of 250 ms at most, and 1 MB from peers.

## What it gives

`bench/mending.py`, with one validator and a follower in 1 GiB each, on a memory disk and eight cores of a machine that had four times as much work as cores. Each figure is a client's longest wait for a commit, from the damage until it was mended, with no other load. The first row is the noise. Nothing larger than 1.7 GB was run.

Ten million accounts, after 3.6 million transfers. "Before" is one run, and "after" the worst of three, or one for the base:

| Damage | Before | After | What mends it |
|---|---|---|---|
| None | 50 ms | 159 ms | |
| A sector of pages, with no horizon yet | 12,710 ms | 104 ms | No limits on live mends |
| A sector of a shard's log | 13,487 ms | 77 ms | Parity in memory |
| A sector of the Merkle log | 15,510 ms | 105 ms | The same |
| A sector of a checkpoint | 15,007 ms | 99 ms | A new lap |
| A sector of a base | 13,952 ms | 60 ms | The base's parity |
| Four sectors of a base | 13,137 ms | 58 ms | Its keys from the peer |

Three million records of 512 bytes, on a node that keeps 500 versions, one run each:

| Damage | Before | After |
|---|---|---|
| A sector of a base | 3,096 ms, and 100 MB fetched | 61 ms, and nothing |
| Four sectors | 3,137 ms, and 101 MB | 50 ms, and 76 KB |

## A shard's log

This was the hard one. A frame links each change to the key's earlier records by their positions, and the next frame holds its checksum, so only the very same bytes will do.

| Option | |
|---|---|
| Fetch the frame from a peer (*reasoned*) | Positions differ between nodes |
| Encode it again from the write sets (*reasoned*) | The links that lead below the horizon are nowhere else. The old repair got round that by writing every later frame again, which is why it had to stop commits |
| Seal past the frame, and let the horizon drop it (*reasoned*) | The write sets give the changes, but not the tier hashes that marks are made of. And a quiet ledger never drops its last 64 versions |
| Rebuild the shard beside the running one, and swap (*reasoned*) | It covers any loss, but takes as long as the shard is large, and as much disk again |
| Parity in each frame (*reasoned*) | A page for each frame, and frames are a few pages long |
| Parity in files beside the log (*reasoned*) | It would outlast a restart, but is a new kind of file for every commit, cut and prune to keep in step |
| **Parity in memory** | No write and no new format. A busy log lives for about two minutes, so whoever meets a bad sector has nearly always written it |

Each log folds what it writes into 64 columns of a sector each, and starts a new stripe at an eighth of its length. That should be about 5 MB for all the logs under full load. A read that meets a bad sector rebuilds it on the spot, so nobody waits for the write that puts it back. What parity gives must pass the sector's checksum, which is bound to its position.

Three things were missed at first:

- **A horizon punches out the start of a stripe,** which made the rest of it useless. The dropped sectors are now read and folded out first. That is a sixteenth of the log, on average, for each horizon.
- **A rollback opens the logs afresh,** and so loses the parity as a restart does. The scrub now goes through the shards' logs first, on top of its rate, and folds what it reads. A large scrub would otherwise have come to them in a week.
- **The wrapper that makes a state execute wrongly did not pass the new call on,** so nodes that allow faults still paused. A simulated cluster showed that.

The Merkle log has parity too, and beyond that is encoded again from the shards' roots, by the code that does so for the ledger stores.

## A checkpoint

The tree is in memory, so the next checkpoints simply take longer slices until a whole lap is newer than the bad file. That takes 33 at most. One file of the whole tree would have needed its size in memory again.

## Pages

A bad page was already made again by whoever met it, but only 64 times, with a horizon, and under 512 MiB of log. Those limits are gone. Each mend searches the shard's log, and a commit may be waiting, so the search had to be quick:

| Search, on up to eight threads | One mend, with about 20 MB of log |
|---|---|
| Decode every record, and hash every key | 59 to 100 ms |
| **Walk the records' lengths, and bisect each frame,** whose changes are in order of hash | 8 to 39 ms |

The roofline is reading the log. A shard has about 100 MB of it under the heaviest load, which is 50 ms of a 2 GB/s disk that has nothing else to do. That size was not run, and one sector holds several pages, each of which may be met by another block.

After 16 mends the rest of the file is searched in the background, and up to 2,048 pages share one pass over the log.

## A base

Parity gives most sectors. Beyond it the node fetches the keys of the bad blocks as they were at its floor, and copies that one file around them.

Two nodes with the same window have nearly the same floor, so the peer has often just pruned it. The old repair raised its own floor then, which takes a pause. Now the node asks for a slightly later version, and uses the answer if its own history has no write under that prefix in between.

With no peer for version 0, the genesis stands in, and all of it used to be generated and hashed to check it. The node's own proof of a neighbouring subtree has the hash of the one that is lost, so a 65,536th of the genesis is checked against that. Its names must still be hashed once to find those under the prefix.

## A lost shard

It came one request at a time. Now up to eight parts are asked for at once, as memory allows. With 3 ms added to each of the source's reads, a shard of 100 MB took 5.5 to 6.3 s in place of 9.2 to 9.9. With a fast source on the overloaded machine it gained nothing: 5.1 to 5.7 s against 4.5 to 6.1 for 200 MB. It is still the repair's own code and not the sync's, since a snapshot needs its entries in order.

## The versions above a bad frame

A value is read from the frame that wrote it, so a lost frame also costs later versions, and the map of history counted those as held. Marking them all would have skipped starts that work. The map now follows the log above the damage, and reaches up to the last change that replaces an unreadable value. If a repair has had to leave the damage, the pages are read once too, for large values that are still current.

## What remains

- **A lost file still pauses the node,** and so does damage to a shard's log that came while the node was down, or that is wider than 32 KiB. That repair is also the one that a start needs, so none of it could be deleted.
- **A block that needs a value from a base's lost blocks** is rolled back, with its cache kept, and reads wait with it until the fetch is done.
- **A failed write still costs a start.** Keeping the trees through it would be a second way out of an error, and one that trusts memory. Loading the tree on demand would make both quick, and was not built.
- **A read that hangs still stops pruning.** It holds a pass that keeps its files, and only a read that can be abandoned would end that. The cold volume has such reads, at the price of a thread and a copy for each.
- **The logs still grow above records that nobody can supply.** That needs [a new range above the hole](one-map-of-history.md#sealing-past-a-hole-built-and-taken-out) on a running node.
- **No test has a block meet a base's lost value,** and the state's list of damaged files is still apart from that of lost sealed files.
