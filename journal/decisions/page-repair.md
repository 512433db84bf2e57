# Mending a page

**Problem.** One bad page made its shard drop its checkpoint and replay its whole change log, with the
node stopped. Once the shard outgrows its cache, nearly every change then reads, hashes and writes a
bucket.

| Option | |
|---|---|
| Fetch the bucket from a peer (*reasoned*) | A page holds positions in this node's log, which no peer knows. The keys' history would be lost |
| Follow the tier node above the bucket to the frames that touched it (*reasoned*) | Reads a small part of the log, but one record at a time, and a tier's records begin only at its split. It would win only on very long logs |
| **Scan the log, and apply only the damaged buckets' changes** | Large reads, and a hash of each key. It uses the replay's own code |

The result must give the root in the checkpoint, and is saved by an ordinary checkpoint, so an
interruption leaves the old damage and nothing new. If more pages are damaged than fit in memory, or a
file is gone, the shard is rebuilt as before.

Twenty million accounts after 4.2 million uniform transfers, with `--memory 512MiB` on a memory disk,
and 20 damaged places in one file. One run each:

| | Stopped for | Peak memory |
|---|---|---|
| Rebuilding the shard | 13.3 s | 399 MB |
| Mending the pages | 1.8 s | 400 MB |
| Rebuilding all 16 shards | 15.2 s | 442 MB |

The 1.8 s includes a search of the other 15 shards, which is skipped once they pass 1 GiB each. The
time still grows with the retained log, and commits still wait, since any block may touch the page.
