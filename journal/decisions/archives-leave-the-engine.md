# Archives leave the running engine

## The problem

An archive is the second engine in which releases before 0.4.0 kept older history. Release 0.4.1 served one until
it was [imported](importing-archives.md), through [annexes](annexes.md). A model-made review counted archives on 304 lines of 42
other files, and in the names of 48 fixed bugs. Every read, proof, export and offer had a branch for a state that should last one import.

Now `src/upgrade` imports, expires, drops and backs up archives. A running engine knows one thing about them: a version that
awaits its import is `unavailable`, and not `pruned`.

## Should a node stop for an archive that it cannot import?

The options were compared by reading, and only the last was built.

| Option | Why not, or why |
|---|---|
| Import before serving, and stop on any failure, as the review proposed | One bad frame in years-old history would take a validator out of the quorum, against H2. An unfinished or damaged archive needs peers, and a stopped node cannot ask them. `history drop` needs a running node too |
| Import before serving, and go on after a failure | At the measured 301 MiB in 73 s, an archive of 500 GB would keep a validator from voting for more than a day (extrapolated) |
| Import only in the background | A node would call itself serving while it refused old versions that it is seconds from having |
| Wait for the first attempt for up to 30 takeover times, then serve, and keep trying | Chosen. A small archive is never seen to be missing, and a large or stuck one costs only its own versions |

## An archive that has no room

Annexes were built for [this case](../bugs/an-upgrade-took-an-archive-out-of-service.md): the archive has a volume of its own, and the node's has no room for it.

| Option | Why not, or why |
|---|---|
| Refuse its versions until the operator adds space | That bug again, for an operator who gave history a volume on purpose |
| Serve it from a wrapper around the engine | Annexes under another name, with 45 methods to forward |
| Have the filler write straight to the other volume | A second way to publish sealed files, with its own crash cases |
| Make that volume the cold directory. Whenever the node's own fills, move what has been imported, and go on | Chosen. Both steps exist and are swept already. The engine gains one option, `clears_older_files` |

Cold files never merge, and a read may need one table from each filling. So this is done only if at most 64 fillings are needed.
The folder is `archive/imported`, unless a cold path is configured. The marker names it, which is how later starts know.

## What was given up

- An archive that fits on no volume, or is damaged, is no longer read by clients or peers. Its whole versions are imported as far as there is room, and the rest are `unavailable`.
- Retention still gives up an attached archive, but the node or `ImportArchives` deletes its files, and not the engine.

`backup create --data` still reads an archive that has not been imported, since that is the way to save one. It joins two sources at a header that both have, and extends each
proof across it, so it needs nothing of the engine.

## What stayed in the engine, and why

`verify` and `inspect` descend into an attached archive, and they belong to the engine's own library. The stamps that keep two directories from
sharing a linked folder cover `archive` too. Both are in `engine/directory`, and neither runs beside commits.

The module is compiled into the library of `sync`. Embedders are told to build the target `tallyfold_sync` and then install, which a second library would have broken.

The other readers of old formats were looked at and left. Most decode a record that a node may meet at any start (vote logs, pins, stamps, pages), or belong to backups.
