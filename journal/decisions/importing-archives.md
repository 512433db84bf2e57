# An archive is imported as if it were a peer

## The problem

Older history used to be a second engine in `archive/`, and sometimes a third inside that. Every part
of the engine had a branch for it: the gate, the scrub, repairs, the markers, statistics and reads.
Once older history became sealed files in the node's own catalog, all that could go. But an archive
that an earlier release wrote may be the network's last copy of its versions.

## The options

| Option | Why not, or why |
|---|---|
| Delete it, and fill the gap from peers | It loses the last copy |
| Go on serving it while it is imported, as first designed | Every branch stays, for a state that lasts one import |
| Link its sealed files into the catalog | Only archives of 400 versions or more, written by unreleased builds, have any. It would also be a second way to publish files, with its own crash cases |
| Open it read-only as the filler's only source | Chosen. It is proved like a peer, resumes like any filling, and the importer keeps no state |

The price was that its versions were `unavailable` until they were imported, which [annexes](annexes.md) ended for one release. [A later decision](archives-leave-the-engine.md) deleted them, and says when a node imports. The marker's old
"attached" byte now means just that, so no client or backup takes them for pruned.

## What decides a deletion

Not the filler's success, which also means "no source has any more". The importer asks afresh whether
the engine holds every retained version of every level, with the archive's last header, and has read
its files back. That one question also ends a deletion that a crash interrupted, removes an archive whose
versions peers gave first, and keeps one of another history.

## What it costs

A follower with 192 MiB imported a 301 MiB archive of release 0.3.2, with a million accounts and 1.5 million
transfers, in 73 s on a crowded machine. It committed 10,000 transfers a second for 30 s of that, and
peaked at 108 MiB. After a resync, when no memory is reserved for the reader, it peaked at 105 MiB. Each is one run.

## Wrong guesses

- The import first began when the node had caught up, as filling does. But a validator that the
  quorum needs may be waiting for blocks that only the archive has. It now begins once the stores are open.
- A read-only source seemed enough. It cannot open an archive that has lost its Merkle store, which
  the old code rebuilt with no peer. Such an archive is now opened for writing, to mend itself.

## What it cannot do

An unfinished archive shares no version with the node, and only the versions between can prove it an
ancestor. It is kept and reported until a peer gives those. Meanwhile its versions are refused
as `unavailable`. Records that nobody can mend leave a gap,
and the archive stays until a peer has filled that.
