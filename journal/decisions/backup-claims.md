# What a backup or a restore may claim

## The problem

Scripts against the 0.2.0 program showed these, all with default settings:

- Four validators whose restores were killed served a ledger without a backed-up payment, and paid it again.
- Three validators restored to the end of an earlier backup certified a second version 3.
- After one lost write a restore failed on every later run. On a faulty disk, 14 of 29 exited 0 and failed `verify`.
- `backup create` exited 0 with no snapshot, on a broken chain, across a gap, and 20 versions behind.

Each command reported that its steps had returned, and not that its result had been checked.

## Hiding a restore's versions

| Option | Why not, or why |
|---|---|
| Replay under the marker's `Restoring` phase, and commit once | Nothing would be durable between the snapshot and the end, and prepared versions stay in memory |
| A target in the marker | It is a new data format, and does not cover directories that 0.2.0 left |
| Build in a side folder, and rename | Stores lie on several volumes, so no one rename commits them |
| **A record beside the marker, which the engine honours** | Chosen. 0.2.0 already wrote that name, so its directories are covered. The name alone counts, so damage fails safe |

The first design refused every directory with a record. That would have stopped, at the upgrade, any node
that 0.2.0 had started on a killed restore months before, since nothing removed the file. Such a record is
now dropped if a node has since run there and, for a validator, heard a quorum.

A node exits on a half-restored directory, and does not fall back on a sync. After a disaster its peers
are half restored too, and a node that emptied itself could be permitted to begin again from version 0.

Reading back costs about what `verify` does. With 5 million accounts in 256 MiB, in two runs each on a busy
machine, a restore took 2.3 and 2.5 s and 95 MB, where 0.2.0 took 1.3 and 1.8 s and 64 MB. Backups differed by
less than the runs did.

## Earlier versions

A marker can hold a later certificate with a path to its own version, which is how a restore into the middle
of one backup already waited for that backup's end. Paths lead only to their own backup's newest version, so
that could not reach the end of the chain. The newest certificate goes into the vote log instead, where rule A2
already makes a validator report a version that it does not hold.

Going back is the reverse case. In the middle of a backup the only evidence is a later certificate, which would
make every node wait for the versions being given up. So it is allowed only where a backup ends.

## How much an incremental backup reads

| Check of the earlier files | Finds | Cost |
|---|---|---|
| Names | Lost files | One listing a folder |
| **Checksums** | Also flipped bits and lost writes | One sequential read of the last snapshot and the blocks since |
| Proofs | Also a whole file put in another's place | Hashing the whole state, as `verify` does |

Checksums are the default, since every file was proved when it was written. `--quick` is for a state so large
that a read of it does not fit between backups.

A broken chain could have been an error. It is mended instead, because the hour at which an old backup is found
bad is the worst one at which to make no new one. The new backup takes up from the newest version that still
restores. A first version of that lost its place when the only manifest could not be read, and began a new chain
with a silent gap. The sweep of failed reads found it.

A second backup of one version gets a numbered folder. Rewriting the first in place would have meant a time at
which neither was whole.

## Embedders

A restore executes blocks, and an embedder's transactions and block hashes are its own. Asking for an executor
would have tied backups to one block hash, and to execution staying the same for years. Its backups hold each
version's records instead, which the accumulator proves, and a restore applies their write sets.
