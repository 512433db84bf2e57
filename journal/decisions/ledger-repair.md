# Repairing the ledger stores

## The problem

One bad sector in a year of history must not cost a resync. These options were reasoned about, and
only the chosen one was built.

| Option | Cost |
|---|---|
| Cut the store at the damage and append from peers | Fetches all the history after one old sector |
| Keep replacements in a side file | A second read path, for ever |
| **Encode the lost frames again and write them where they were** | Needs the same bytes to come out |

Frames depend only on the blocks, so they do come out the same, and the log's chained checksum shows
it. A new release of zstd could break that. The repair then notices, having written nothing, and
falls back to writing that one store again from the floor.

## What went wrong

I first assumed that an interrupted repair would still look damaged, so that the next recovery would
simply take it up. The crash sweeps showed three ways in which it does not.

1. A missing segment that is half back no longer looks missing.
2. A torn batch can leave the last frame whole, with holes before it.
3. After a kill or a failed sync, the rewritten bytes read back well and are not durable.

Recovery looks only at file names and the last frame, so in each case the next repair reported
success and the hole waited for the scrub.

My first fix was one bit for each store in the overall marker, which made the next recovery scan
that store. It mended the first two, at the cost of reading a whole store, and the sweep still failed
on the third, which no amount of reading can see. So the marker now names the 64 versions that a
repair is writing, and the next repair writes those again whatever they look like, then goes on until
it meets a whole frame. The log had skipped sectors that already read correctly, and had to stop.

## Limits

- A repair runs as a recovery, so the node neither commits nor answers meanwhile.
- Versions are fetched one at a time, and once for each store that lost them.
- The scrub stores no position. It first began at the beginning after each recovery, so a node that
  restarted more often than a pass takes never scrubbed the end of its stores. A long pass now
  begins at a random place.
- A sector that cannot be read is repaired only if it fails twice while its file's label still reads.
  Any other read error fails recovery as an I/O error.
