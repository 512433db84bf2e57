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

## Why a large sync did not end

The script came first: two of its loops had no deadline, and nodes that showed no header counted as
agreeing. With those mended, release 0.1.0 did reach serving on 100 million accounts, slowly, and
more slowly each time as its sources aged. The same machine as above, with old and new in turn:

| | 0.1.0, three runs | 0d82c33, three runs |
|---|---|---|
| Fetched at | 20 s, 30 s, about 45 s | 17.0, 17.5, 17.5 s |
| Serving at | 68 s, 69 s, not within 70 s | 30.0, 29.6, 29.4 s |
| Catch-up, transfers a second | 25,000, 32,000 | 71,000, 78,000, 87,000 |
| Sources' reads | 14 and 16 GB | 5.8 to 6.5 GB |
| Share of the disk's limit | 57%, 46% | 47%, 43%, 41% |
| Peak memory | 864, 883 MB | 616 to 625 MB |
| Clients' p99 before | 26, 29, 35 ms | 47, 41, 45 ms |
| Clients' p99 during | 133, 80 ms | 101, 99, 99 ms |

The new column includes compressed pages and preparing blocks in runs, which were other work. The share
fell because the same sync now needs less of the disk. The p99 before the sync is worse, in the first
seconds after a restart, and I did not trace that. The run that once took more than 220 s was not
reproduced, so its cause is inferred: what follows are the ways found for a node never to catch up.

The ledger makes about 200 versions a second, and a node must fetch faster than that.

| Cause | Was | Now |
|---|---|---|
| Each version was searched for in five logs | A dozen reads in a row | One scan of each log: 0.9 reads a version |
| A batch's one proof searched the accumulator, and checked each probe against two stores | 250 reads | About 125 for a whole small batch. Probes read the metadata alone, and mostly interpolate |
| A small node kept two requests in flight | | Four |

I had taken the first for the whole cause. A simulated test, with peers whose reads take 4 ms and a
ledger that goes on, still failed after it was mended, and showed the other two. Starting with batches
of 64 versions in place of 16 was tried, and gained little. The scan also serves backups and streams:
backing up 10,000 blocks of one transaction went from 17.3 s and 146 KiB read a version to 1.0 s and
49 KiB, on 4 KiB sectors.

With 10 million aged accounts and `--memory 128MiB`, on a memory disk and a busy machine, one run each:
serving came at 42 s with a peak of 162 MB, and then at 8.4 s with 98 MB.

**The snapshot slows as it goes.** Every key that changes after the target must be rewound, at about
two reads. Within one run the rate fell from 154 to 84 MB/s. By reasoning, if the sources can spare R
reads a second and changes add k a second, the time grows by (e^(k/R) − 1) / (k/R). That is harmless
until a throttle makes R small, which is why the throttle was not made stricter.

## Speed against the sources' p99

Records from two sources on the follower's disk, 2.1 GB with 5% rewritten, one run each on a busy
machine:

| Readers | A block is late | Fetched at | p99 before, during |
|---|---|---|---|
| 8 | Certified and 50 ms old | 6.5 s | 39, 75 ms |
| 2 | The same | 13.4 s | 29, 38 ms |
| 8 | Also if unsynced for 50 ms | 6.3 s | 41, 83 ms |
| **8** | **Also if unsynced for 25 ms** | **5.6 s** | **36, 62 ms** |
| 4 | The same | 6.8 s | 54, 59 ms |

On one shared disk the two goals exclude each other: two readers nearly hold the p99, at half the rate.
The first rule could never fire when the sources were the whole quorum, since their lateness also held
back the certificate. The rule that was kept also asks for twice the node's median, so that a slow disk
is not throttled for good. The gain is within the noise of these runs, and the 100 million accounts
above still double the p99. A later pair of runs showed no gain in it at all: 0.1.0 served at 13.6 s
with a p99 of 71 ms, and the new code at 9.1 s with 81 ms, both from 24 ms.

Not built: reading shards back while others arrive (the read-back is 7 s of the 30), and exporting a
page without hashing it, which would let a source send wrong data and not learn of its own damage.

## On 64-digit names, with pages that omit long keys

    bench/sync_run.py --dir /dev/shm/sync --keep --threads 16 --accounts 20000000 --records 0 --name-digits 64 --age-seconds 15 --rate 5000 --steps sync

That is 1.48 GB, lightly aged by about two million transfers, on a memory disk. Other work kept the 32 cores at a load of 25 to 50, so only the processor times
can be trusted. Each column is three runs, taken in turn. The processor times include the commits.

| | d26fc18 | The export joins in one pass | And shards are read back early |
|---|---|---|---|
| Both sources' processor time | 32.2, 27.1, 27.5 s | 25.7, 23.3, 22.4 s | 24.6, 21.7, 20.6 s |
| The follower's | 26.9, 21.9, 21.8 s | 27.6, 22.9, 22.1 s | 26.1, 21.7, 21.6 s |
| Live at | 3.8, 3.3, 4.7 s | 4.8, 4.3, 5.6 s | 4.4, 4.8, 3.9 s |
| Serving at | 4.3, 3.7, 5.4 s | 5.4, 4.8, 6.9 s | 5.0, 5.3, 4.3 s |
| Clients' p99 during, from 12 to 52 ms before | 50, 36, 59 ms | 58, 57, 51 ms | 42, 57, 44 ms |

The second column looked slower, so three more pairs were run with it first. It served at 3.4, 4.4 and 3.7 s against 4.2, 4.2 and 3.6, and its sources took 18.3, 19.9 and 20.5 s against 25.7, 24.1 and 25.8.

So the rate is 210 to 440 MB/s against a goal of 600, and the goal for the p99 is missed too.

**The roofline.** For each byte of state the sources read 1.7, and the follower writes 1.6 and reads 1.1. On one shared disk of 1.8 GB/s that allows 410 MB/s, and on
the follower's own 670. A key took about 650 ns to export, 300 to prove and write, and 250 on the links. The follower's one thread for links took 2.1 s, which caps the fetch
alone at about 700 MB/s. The goal therefore needs that thread's work divided, whatever else is done.

**The export.** I had expected scattered reads, but pages and bases are already read in runs of 40 KB. A third of the export went on a binary search, an allocation and two copies for each
key that came from the base. It now walks both in order and keeps the keys in one buffer, at about 490 ns a key in a profile. It was kept for that processor time, and showed no gain in elapsed time.
The third column also reserves one list, which was kept.

**Reading back early** fetched four shards at a time, and the thread that brought a large shard's last chunk read it back. The verifying phase vanished, and the fetch grew by as much.
A likely reason is that one thread builds each shard, so with 16 cores the last four take as long as all 16. It ended at the right root through ten kills and ten power cuts, but was reverted. It is the commit
"Read large shards back while the others arrive". It may pay with few cores or on a slow link. Building each shard as its chunks come would shorten the tail too.

**Keys that no base holds** are the worst case. An account that was opened after genesis has its name only in the change log until pruning writes a base, which by default is never.
With `--accounts 1000 --new-accounts 1000000`, one run gave 52 MB/s with 147,000 reads, fifty times as many for each key. By reasoning, a larger log costs up to one read a key, or about 10 MB/s on a disk of
130,000 reads a second. The cure is a file of each shard's keys in hash order, which was not built.

**Catching up** on 991,000 transfers (`--steps sync catch-up --absent-rate 0 --absent-seconds 10`) ran at 100,000 a second from a cold start, while the validators had committed them flat out at 98,000.
That is one run at a load near 100, which held both back. Nothing was changed. A source reads and checks all five ledger logs to send only the transactions, which the block's hash alone would prove.

**Blocks of 60 MiB** came at one each 1.6 s on that busy machine. The next is asked for only once the last has committed, so that two never share the memory. So the source's
reading and checking (0.3 s of processor time), the link (0.2 s) and the follower's commit go one after another. Having the source read ahead, and only the transactions, would shorten it.

A long link and a quiet machine were not measured.

## Keys from sealed tables

Sealing has since built that file without meaning to: a table has its keys in order of hash. But the export still followed each entry to its last write, which is in the log for any recent key.
With 8 million opened accounts and 20 million transfers, the sources made 1.8 million reads.

| Option | Outcome |
|---|---|
| A new file of keys, or a new base from time to time | Not built: another format, and another copy of every key |
| **Ask the base, the snapshot and then the tables, oldest first, for the keys still missing** | Kept. Only the columns of keys are decoded, and a key proves itself by its hash |

A piece that could give fewer than four keys is passed over, by an estimate of the two costs. Those keys, and a lost table's, are read as before.

The first run with the change still made 1.7 million reads. I had assumed that the openings were sealed, but aging had outrun sealing by over five minutes. Once it had caught up there were 180,000.
So keys that no table has yet still cost a read each, and the script has `--seal-first`. The comparison below is of sealed openings, with old and new in turn on a machine that ran nothing else:

    bench/sync_run.py --dir /fast/b --keep --threads 16 --records 0 --name-digits 64 --accounts 1000 --new-accounts 5000000 --age-seconds 5 --seal-first --steps
    bench/sync_run.py --dir /fast/b --keep --steps sync

| 370 MB, after a million transfers | af57902 | With the change |
|---|---|---|
| MB/s until serving | 120, 150, 178 | 232, 89, 254 |
| The sources' processor time, commits included | 16.3, 14.5, 13.5 s | 7.6, 16.6, 6.8 s |
| Their reads | 173,000, 102,000, 65,000 | 24,000, 24,000, 25,000 |
| Their MB read | 1,851, 1,383, 1,328 | 373, 406, 377 |
| Clients' p99 before | 18, 19, 17 ms | 23, 42, 18 ms |
| Clients' p99 during | 60, 56, 50 ms | 58, 144, 60 ms |

The second new run fell in a spell when the host starved the machine of processors.

## Chunks below the horizon

[Each chunk hashed its whole mark](../bugs/each-chunk-hashes-its-whole-mark.md). Exporting eighths of a mark from those 8 million accounts took 8.1, 7.1 and 8.1 µs and 1,060 bytes read a key.
With shared parts it takes 2.0, 2.8 and 2.2 µs, and 450 bytes. Those chunks were of only 1,000 keys. The change's own effect on a whole sync was not timed.
Chunks as large as a mark would not fit the memory on a large state. Asking one source for all of a mark's chunks would save more, and was not built.

## At 8 GB

    bench/sync_run.py --dir /fast/a --keep --threads 16 --records 0 --name-digits 64 --accounts 110000000 --age-seconds 40 --steps
    bench/sync_run.py --dir /fast/a --keep --absent-rate 0 --absent-seconds 10 --steps sync catch-up

The state was only lightly aged: by a million uniform transfers, and then by each run. The runs are in their order.

| Build | Processors' wait for the host | Fetched, live, serving at | The sources' processor time | p99 before, during | Catching up |
|---|---|---|---|---|---|
| af57902 | 1 s | 27, 39, 48 s | 257 s | 38, 97 ms | |
| New | 1 s | 24, 35, 42 s | 224 s | 33, 85 ms | 121,000 tx/s |
| af57902 | 991 s | Not serving after 110 s | | 1,148 ms before | |
| New | 328 s | 51, 76, 90 s | 434 s | 235, 205 ms | 126,000 tx/s |
| New | 611 s | Not serving after 110 s | | 101 ms before | |

I put the two that did not end down to the host, and did not confirm it. One quiet pair shows no gain, and none of these keys needed a table.

A model's review looked for an endless stall, and found none. The 110 s was only how long the run waited. Chunks and the target outlast a failed attempt, a late source still gives one reader half its time,
and a finished snapshot is followed by replay and not by another. In one run at 81 MB, all three nodes ran for 0.3 s between pauses of up to 5 s. The sync advanced at every look, kept its target, and served after 89 s.
That does not show where the two large runs were. A follower that replays more slowly than the ledger commits never serves.

The goal is missed by a factor of three. The sources read 22 GB, and the follower wrote 13.5 and read 11, all on one disk. That takes 57% of the 42 s, so this disk would allow 340 MB/s.
The fetch ran at 340 MB/s, the read-back took 11 s, and replaying small blocks from a cold cache took 7 s. Building pages as chunks arrive would hide the second, and was not built.

Catching up was not changed. Its rate includes the node's start. The two validators, sharing the disk, had committed the same transfers flat out at 140,000 and 144,000 a second.

## Through faults, at 8 GB

    bench/sync_run.py --dir /fast/f --sources 4 --bad-sources --records 14000000 --name-digits 64 --threads 4 --rate 2000 --steps interrupted

One run synced 8.2 GB of records and accounts, barely aged, under 2,000 transfers a second. To save room, the four sources were copies of one directory on a memory disk, with their bases hard-linked. The follower was on ext4.

- The follower had ten kills, and ten power cuts that keep a random part of what was not synced. Nineteen struck the fetch, and the last kill the read-back.
- One source was killed halfway, during the fetch, and stayed dead until the follower served.
- One source put a wrong bit in each chunk. The follower caught it twenty times. No earlier fault could do that, since a source's own checksums find a bit that its disk flips, so `export-wrongly` was added.

It kept one target, answered nothing early, ended at the sources' root and passed `verify`. The load held its rate, with a p99 of 71 ms.

## Pages as chunks arrive

A chunk is a whole subtree, so its buckets depend on no other chunk once it has more keys than a bucket. `history/loading.cc` now makes a chunk durable, reads its sectors back, and plants it from memory.
The end of a load reads only what was not planted. A genesis takes the same path.

| Option | Outcome |
|---|---|
| Read whole shards back early | Tried before, above: one thread a shard, so the tail only moved |
| Plant in order, behind a buffer that sorts the chunks | Not built. One slow source would hold 16 buffers, and the tree never needed the order |
| **Plant in any order, and fill the gaps at the end** | Kept. Gaps are small chunks, those from before a crash, and any that did not read back |
| Make pages durable with each chunk, so that a restart keeps them | Not built: a second resumable format, and a third sync for each chunk. After a crash the earlier chunks are read at the end, as all were before |
| Prove a chunk by planting it, which would hash it once and not twice | Not built. It is a fifth of the follower's processor time, and the source is the limit |

One validator and a follower of 1 GiB and four threads each shared four cores of a busy machine, on a memory disk, with no load. Each figure is one run, so trust the processor times.

| | Before | Planting | And one search for each block |
|---|---|---|---|
| 1.06 GB of records: from the last chunk to serving | 0.73 s | Under 0.1 s | |
| The follower's processor time after its last chunk | 2.5 s | 0.3 s at most | |
| The source's, in exports | 4.5 s | 4.6 s | 4.1 s |
| 10 million accounts of 64 digits: from the last chunk to serving | 1.94 s | 0.15 s | |
| The follower's processor time after its last chunk | 6.4 s | 0.14 s | |
| The source's, in exports | 10.8 s | 10.4 s | 8.6 s |
| The follower's peak memory, records and accounts | 92, 78 MB | 123, 110 MB | |

A chunk was first planted whole, which took a genesis in 192 MiB from a peak of 155 MB to 190. In lots of 4,096 entries it peaks at 166, against 155 and 165. The table is from before that.

The follower does the same work as before, and reads as many bytes, but no longer after the fetch. On these four shared cores the fetch grew by most of what the end lost, and the whole took 4.0 s against 4.1, and 7.2 against 8.5.
The gain needs cores or a disk that the fetch leaves idle. **By the earlier run of 500 GB it is the 4 minutes of read-back in 29, and that was not run again.**

I had expected hashing to lead the source's profile. It was the search of the base's packed list of blocks, twice for every key, at a quarter of the time. Ascending keys now search once for each block.

**Wrong guesses.** I first read a chunk back only once, and the test that damages stored chunks between two tries failed. Opening the stores again for each try dropped the damaged chunks early, but threw the pages away too.
Now a try that follows another keeps the pages, and reads the earlier chunks once more at its end.
Within one try, damage that comes after a chunk's read-back is now left to parity and the scrub, like damage that comes just after the node is live.

**The roofline now,** in processor seconds for each GB of records: the source exports in 3.9, on half its threads, and its one thread for links takes 1.3. The follower proves, writes and plants in about 5, on up to 32 threads, and its thread for links takes 1.3.
So that thread allows 770 MB/s, and 650 needs three exporting threads among the sources and four cores at the follower. Its disk must write 1.1 bytes and read 1.0 for each, which is 840 MB/s on the disk above.
Accounts cost three times as much a byte. A third of the links' time is AES, a quarter the kernel's, and most of the rest copies.

**The sources' clients** were not measured again, since that needs separate machines. The links' thread sends one piece of 32 KiB a turn, so a vote waits for about 40 µs of a sync's work, which cannot explain 70 ms.
Every run that tripled the p99 had the follower on the sources' own cores or disk.
