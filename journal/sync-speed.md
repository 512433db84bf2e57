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
| 1.03 GB of records, all rewritten (f9867b1) | 16.1 s | 17.2 s | 24.2 s | 56% | 345 MB | 25 ms, 70 ms |
| 10 million accounts (210 MB), after 1.4 million transfers | 1.1 s | 1.9 s | 3.5 s | 23% | 221 MB | 25 ms, 51 ms |

The share counts the sources' reads, their own commits' included, and the follower's writes and reads.
The goal of 80%, or 500 MB/s, is missed: 10.3 GB came at 176 MB/s, and at 81 MB/s counted until the
node served. The sources held their rate, but in the small runs their clients' p99 more than doubled. The
follower shares their disk here, which the throttle cannot make up for.

A sync of 100 million accounts had not reached serving when its script ran out of time, at 220 s with
the set-up. It was not run again. Memory stayed within the bound at ten times the size, but was not
flat. Sampled during a sync of 10 million accounts, it stayed near 70 MB while chunks came and grew
during the read-back and the catch-up.

At f9867b1:

- **Twenty interruptions.** The 10.3 GB sync, with 1% of its records rewritten, took ten kills and ten
  power cuts under the same load, the last during the read-back. It kept one target, answered nothing
  early, and ended at the sources' root with every byte verified, about 70 s after it began. The load
  held at 14,997 transfers a second with a p99 of 71 ms. Only chunks in flight are fetched again, which
  is 32 of about 1 MB here. The script's count of that was too low in this run. Mended, it gave
  18 MB an interruption for a 0.5 GB state on a busy machine.
- **Catch-up** on 100 million accounts, from a cold start: 374,000 transfers in 8.8 s, or 42,500 a
  second. The goal of 60,000 is missed.
- **Pruning** the rewritten records to a window of 500 versions took a node from 5.0 GB to 3.0 GB in
  0.9 s, with the clients' p99 at 43 ms.

Backup, restore and pruning have not been timed at 10 GB.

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
  chunk wants them in the order of hashes. While 1.03 GB of them were exported, the sources made 1.4
  million reads, of 7.5 GB. A base that pruning has rewritten is in hash order again.
- **The read-back follows the fetch,** and adds a quarter to it. Reading each shard back as soon as it
  is whole would hide that, if shards were fetched a few at a time. It was not built.

## A batch is bounded by time too

History batches were first sized by bytes alone. In the simulation, on a disk that took 1.5 ms a read,
serving 256 small versions outlasted the asker's timeout, and catch-up never ended. The server now ends
a batch after 200 ms, and the client asks for about as many versions as last came.
