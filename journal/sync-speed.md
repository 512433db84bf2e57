# How fast a node syncs

`bench/sync_run.py --threads 16`: two validators and the syncing follower, each with `--memory 1GiB`,
on one machine with 32 cores of an AMD EPYC and one virtual disk, under 15,000 Zipf transfers a second
in blocks of about 100. `fio` measured the disk at 1.6 to 1.8 GB/s of reads, 1.1 to 1.8 GB/s of writes
and 113,000 to 144,000 small reads a second. Each figure is from a single run, at commit 551b927 unless
it says otherwise.

| State | Fetched at | Live at | Serving at | Share of the disk's limit | Peak memory | Clients' p99 before, during |
|---|---|---|---|---|---|---|
| 1.03 GB of records, 5% rewritten | 6.6 s | 8.0 s | 15.3 s | 18% | 321 MB | 42 ms, 106 ms |
| 10.3 GB of records, 5% rewritten | 58.5 s | 72.5 s | 126.8 s | 32% | 883 MB | 156 ms, 83 ms |
| 10 million accounts (210 MB), after 1.4 million transfers | 1.1 s | 1.9 s | 3.5 s | 23% | 221 MB | 25 ms, 51 ms |

The share counts the sources' reads, their own commits' included, and the follower's writes and reads.
The goal of 80%, or 500 MB/s, is missed: 10.3 GB came at 176 MB/s, and at 81 MB/s counted until the
node served. The sources held their rate, but in the two small runs their clients' p99 doubled. The
follower shares their disk here, which the throttle cannot make up for.

Two runs did not reach serving within the time allowed for the whole script: 1 GB of records that had
all been rewritten (140 s), and 100 million accounts (220 s).

| 1.03 GB, with no load | Time | Peak memory |
|---|---|---|
| `backup create`, online | 3.1 s | 218 MB |
| The next, of 150,000 transfers (7 MB) | 0.8 s | 49 MB |
| `backup verify` | 1.0 s | 97 MB |
| `restore` of both | 7.8 s | 293 MB |

## What limits it

- **Replaying small blocks.** Nearly half of each sync is catching up on the blocks committed
  meanwhile, at about 35,000 transfers a second, or 3 ms a version. The first guess was that the
  snapshot would be the only cost worth measuring. Every version must be hashed up to its own root
  before the next, so small blocks leave most cores idle.
- **Rewritten records are scattered.** Their values lie in the change logs in the order of time, and a
  chunk wants them in the order of hashes. Exporting 318 MB of them, on a busy machine, took 346,000
  reads and 1.9 GB. A base that pruning has rewritten is in hash order again.
- **The read-back follows the fetch,** and adds a quarter to it. Reading each shard back as soon as it
  is whole would hide that, if shards were fetched a few at a time. It was not built.

## A batch is bounded by time too

History batches were first sized by bytes alone. In the simulation, on a disk that took 1.5 ms a read,
serving 256 small versions outlasted the asker's timeout, and catch-up never ended. The server now ends
a batch after 200 ms, and the client asks for about as many versions as last came.
