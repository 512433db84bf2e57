# How a snapshot is cut, fetched and trusted

Options marked *reasoned* were not built. The measurements are in [sync-speed.md](sync-speed.md).

## Who picks a chunk's size

A chunk must be a whole subtree and must fit in memory, but values run from 8 bytes to 4 MiB, and
keys can be ground to crowd one prefix.

| Option | |
|---|---|
| A fixed prefix length, from the key count (*reasoned*) | One crowded prefix or a few large values break the memory bound |
| The client guesses a length, and the server may answer "too big" (*reasoned*) | "Too big" cannot be proved, so a liar can split a prefix 250 times. A backup, whose chunks are already cut, could not answer a deeper guess without reading one file many times |
| **The server gives the leftmost subtree that fits** | Every reply carries data and a proof. The client keeps only a stack of missing prefixes for each shard. A backup answers with the file that it has |

A server could still answer with needlessly small pieces. The proof shows where the tree ends, so a
piece cut below that is refused, and a peer that cuts small above it is dropped as slow.

Key hashes are not sent. They would be 32 bytes beside an account's 21, and the client must compute
them anyway.

## Trusting old versions

Few certificates are kept, so everything below the newest version is proved by an *anchor*: a trusted
header whose accumulator holds all earlier ones. A batch of history carries one path, for its last
header, and the parent hashes prove the rest, so batches from different peers are checked in parallel.
Catch-up, older history, repair and backups differ only in their anchor.

A restore may stop at any version, and that version's marker needs its own path. Computing it would
need the later versions' leaves, and so their execution. A backup therefore stores a path for every
version, written as its difference from the one before.

## Backups

Creating a backup is a sync into files and restoring is a sync from them, so there is one proof check.
A list of files in the manifest was dropped as redundant: chunk names must cover the key space and
history names must leave no gap, and that check can name the missing file.

A restore that has reached its history is a live directory like any other. To tell its own unfinished
work from someone's data it leaves a note in the directory. Continuing whenever the directory's header
lies in the backup's history (*reasoned*) destroys nothing either, but would let a mistyped `--data`
change a directory unasked.

Rule A2 says that no restore of a validator targets less than its highest commit. Refusing such a
restore would refuse nearly all of them, since a backup is always older than the node. So `restore`
writes the commit point that it discards into the vote log, and the node reports that version and
catches up to it before it votes. The first draft only kept the vote log as it was, which loses
whatever the log had not yet been told.

## Giving up a target

Starting over can throw away hours, and waiting for a dead peer can last for ever. One peer's "pruned"
is not enough, since it may have synced later than the target. The target goes when all say so, or one
does and the others stay silent, and nothing is discarded until a new target has been leased.

## What the tests found

They cut the power at 4,900 points, and repeat the work with kills, errors, a full disk and failed
reads. With the end-to-end tests they found:

- A repair that was interrupted could leave a log's last frame on disk with holes before it. The log
  then looked whole. The marker now notes where a repair is writing.
- A crash just after a checkpoint left its predecessor's files until the next one, which on a quiet
  shard never came. Recovery now removes them.
- `verify` beside a running engine called a file corrupt that a checkpoint had just removed.
- With a replay limit below the stub's window, a node under load fetched snapshots for ever.
