# Keeping the cache when prepared versions are dropped

## The problem

Every rollback was a recovery, though a new stub that replaces a few blocks is no error. The goal is 100 ms at any size, with the cache kept.
[An earlier entry](running-a-billion.md#dropping-prepared-versions) put the cost at a start's 1.0 s. That was too low for a state with a log to replay, as the table shows.

## The design

Recovery is still the only path: it examines and cuts all 22 logs, and checks the roots. But if no error or damage has been met, each shard first undoes its uncommitted versions in memory, and hands its tree to the new stores, which skip loading and replay.

Until it commits, a version keeps each touched bucket's page address and delta, and the old chains of its tier nodes. That page is still on the disk, since only a checkpoint of that version or a later one can free it.
So a bucket that was clean is restored with no read, even if it has since been written early or evicted. Nodes are only appended, so undoing splits truncates the array. A checkpoint under way stops at its next round, and its capture goes back to the tree.

| Option | Why it lost |
|---|---|
| Copy the cache into a recovered tree | Loading the tree grows with the state |
| Read every touched bucket, and make it dirty with its old entries | On paper, 16 blocks take up to 50,000 reads, or 300 ms |
| Keep all the stores, and cut their logs in place | A second way to a writable engine, to save the 5 to 16 ms that the rest of recovery took |
| Let the engine alone decide | It does not see an error of the vote log. So the replica calls `Reload` for every cause but replaced blocks |

None of those was built.

## Results

A throwaway program drove the engine: 100 million keys in 735 MiB, on tmpfs, with blocks of 2,000 skewed transfers. The machine had over twice as much work as cores, so trust the processor times most. Each row is three to five runs.

| Blocks dropped | ms | Processor ms | µs for each of the next 40,000 transfers |
|---|---|---|---|
| None | | | 24 |
| 1 | 27 to 58 | 28 to 35 | 21 to 23 |
| 4 | 28 to 41 | 53 to 65 | 21 to 23 |
| 16 | 60 to 89 | 137 to 149 | 20 |
| 4, by a full recovery | 7,100 to 8,000 | 10,600 to 19,400 | 89 to 139 |

**Sixty rollbacks of four blocks, just after a start, took 59 to 200 ms, with a median of 113.** In a repeat with timers, stopping the state's threads and undoing took 43 to 115 ms for the first 15 s, and 21 to 43 after that.
The likely causes are the scan for hot keys, and buckets that replay left dirty, which must be read back. A quiet machine, a real disk, a billion keys and a sealer in mid-step were not measured.

## What is left

- A block too wide to keep what it replaced, or uncommitted versions that pass a third of the trees' memory, still cost a full recovery.
- A rollback waits for calls that are reading, and for one step of each background thread.
- Frames equal those of a node that never prepared the versions. Once a node prunes, its frames depend on when it forgot deleted keys, with or without a rollback.
