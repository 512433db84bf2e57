# The overall marker, rounds and rollback

All of this was reasoned, and then checked by fault sweeps. Nothing here was timed against an
alternative.

## Which copy to rewrite first

Two copies are written in turn, and recovery takes the higher and rewrites both. That
leaves open in what order, and the obvious order loses the ledger. Suppose the node is killed after
writing copy 0 and before syncing it. Recovery reads the new marker from the cache, sees that copy 1
is stale, and rewrites that first. Now both copies hold unsynced writes, and a power cut can tear
both.

Rewriting the higher first fails the other way when the lower is already torn. And when the two are
equal their contents do not say which was written last, since a recovery may have been killed too.

| Option | Why not |
|---|---|
| Write a new file and rename it | Needs free space and a directory sync on every commit |
| Rewrite only the second copy when they are equal | Safe, and leaves the bytes unchanged, but needs three cases and does not rewrite both |
| **A sequence number that rises with every write of either copy** | Chosen |

With the sequence there is one rule: the invalid copy is in doubt, or else the higher, and it goes
first. The cost is that a recovery changes the marker's bytes even when it changes nothing else.
`Marker.SurvivesAPowerCutWhileACachedCopyIsRewritten` runs the three-crash schedule.

I first counted a copy that could not be read as invalid, judging the combination too unlikely. The
cluster simulation found it: a failed marker write, a read error on the one durable copy, and a power
cut while that copy was being overwritten. A read error says nothing about which copy is in doubt. So
an unreadable copy is now replaced by a rename, with the lowest sequence, and the usual rule follows.

## Tearing the copy that was adopted

A 25-minute run of 300 nodes on five machines (0.2.0, seed 10110) failed `commit-point` 39 times, on four
nodes. Each had stopped between the two copies, so that one held V and the other V-1, and `inspect` said
V. Each then lost power early in its recovery, and came back at V-1. Rewriting the higher copy first had
torn the only one that held V. No running node had shown V, since that waits for both copies, and V was
certified and fetched again. But C2 says that recovery takes the higher copy, and offline reads show it.

| Option | |
|---|---|
| Let the checker excuse a fall of one marker write | The offline tools would go on showing a version that a node can lose |
| Sync the higher copy, then rewrite the stale one first | A sync proves nothing after an earlier one failed, and then both copies are in doubt |
| Have offline tools show the lower copy | They would disagree with what recovery then adopts |
| **Replace the stale copy by a rename, as an unreadable one is** | Chosen. It costs one small file, after a crash between the copies only |

`Marker.AnInterruptedRecoveryKeepsTheCopyThatItAdopted` fails without it. A disk too full for the new file
has [a spare one](../bugs/inspect-can-fall-on-a-full-disk.md). A higher copy that was never synced is no commit, and can go with the
power before any recovery has saved it. The node has then served nothing above what it keeps.

`Gap19_AMarkerThatIsOnlyInCacheIsMadeDurable` expected a recovery to touch the marker's files four times.
It now expects eight when a copy is stale, and cuts the power at each.

## Rounds

One thread flushes all 22 stores up to the newest staged version, waits for them, and starts again.
The alternative was a free-running thread for each store, with the commit waiting on the slowest.
That saves nothing at the marker, which needs all 22 anyway, and it costs every small node 22
threads and makes draining harder. With rounds the batch grows by itself under backlog. A node with
one or two threads takes its 22 writes six at a time.

## Rollback

`Abort` destroys the stores and recovers. Undoing in memory would be quicker, but every cache would
need its own undo, and a stale cache after a rollback is a known way to fork. The price is a
recovery's replay on each rollback.

Snapshots therefore hold no pointer into the stores. Each call passes a gate, which a rollback closes
once the writers have drained. A reader waits up to a second at a closed gate. The same gate tells
pruning when the readers that began below a new floor have left.

## A full disk

Recovery only truncates and overwrites, so it nearly needs no space. But the marker can grow, a
copy-on-write file system allocates on every write, and pruning must write before it can free. So the
engine keeps a file of zeros, 1/256 of its memory (64 KiB to 64 MiB), and gives it up when the disk
fills. It prepares no block until the file is back with as much again to spare. A threshold on free
space alone would not survive another program filling the disk.

While the disk stays full, a further `Abort` does not recover again. Otherwise a node that retried
every 200 ms would keep interrupting the pruning that was about to free the space.

The reserve is only on the main volume. A store on a volume of its own has none there.
