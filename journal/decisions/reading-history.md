# Reading history: verification, statements and old proofs

**Problem.** With wall times from a quiet machine, `bench/wide.py` showed one pattern in its four worst
rows: little CPU, an idle disk, and one small read waiting for another. A wait costs about 100 µs here.

The figures are single runs on 16 cores of a shared machine, with other jobs kept off those cores. A
row that did not change moved by up to a half between runs, so only the larger differences count.

## `verify`

One thread checked the ledger's versions in turn. The state's check then asked for each version's
header, which meant a search in two logs: 0.5 ms for a version of one transfer.

| Directory | Before | After |
|---|---|---|
| 14,300 blocks of 150 transfers, 1.4 GB | 7.9 s | 1.8 s |
| 10 million accounts and 2,700 blocks of 2,000, 1.8 GB | 6.5 s | 3.1 s |
| 2 million records and a million overwrites, 2.7 GB | 6.1 s | 5.4 s |

The workers now check a batch of versions while one of them reads the next, and the headers come from
a scan of the metadata. Giving each worker its own range of versions would be simpler, but 16 blocks of
64 MiB could then be in memory at once (reasoned). A batch is bounded by its unpacked size, which the
frames' indexes give. The last row is bound by the disk: it reads 5.1 GB, since a large value is read
once for its file's checksums and once more for the root.

## Statements and old reads

A node with 500,000 accounts and 1,000 versions of 200 transfers, through gRPC:

| Work | Before | After | What changed |
|---|---|---|---|
| 10,000 lines of a statement | 1.03 s | 0.26 and 0.40 s | Each round reads the nearest 64 records that any known record links to |
| The same after a restart | 5.7 s | 1.5 and 1.6 s | The roots of the listed versions are checked on up to eight threads |
| 200 old proofs | 3.2 s, 516 MiB read | 1.4 and 1.8 s, 179 MiB | The first tier is found by a scan |
| 200 reads of 100 old balances | 2.9 and 2.0 s | 1.4 s | The shards go side by side |

- An old proof needs up to 63 nodes of the first tier, and followed a skip list for each. Those nodes
  change in almost every version, so the next few frames hold nearly all of the wanted records. In a
  test that counts them, a proof fell from 304 reads to 91. In `bench/state` it takes 340 to 450 at 10
  to 100 million accounts, where the manual had 1,100 to 1,400.
- Threads cost CPU: the old balances took 2.4 CPU seconds where they had taken 1.0 to 1.5. One round of
  reads over all 16 shards would avoid that, but each step of the search, the log's own included,
  would have to be turned inside out (reasoned, not built). The commits' workers were not an option,
  since a commit would wait behind a read. Threads are started for one read, under one bound, so a
  crowd of readers gets the old speed and a small node stays small.

## Looked at and left

| Work | Finding |
|---|---|
| Pruning | It takes the shards in turn and rests three quarters of the time, by design. It kept up with 200,000 tx/s on 10 million accounts: the directory stayed between 1.5 and 1.9 GB, at p99 38 ms |
| Values of 1 MiB in `replay` | About 150 MB/s. The reader's thread is the limit, and under a third of its time is the search for commas, so no one step would gain much |
| Opening accounts | A new key lands in a random bucket, so it costs what a uniform update does. The profile is that of the main job |
| `submit` | About 155,000 tx/s to four validators on a busy machine. One client's numbers must arrive in order, so it keeps one request in flight |
| Records of 512 bytes | 1,550 bytes of growth for each: the transaction, the write set and the state's log each hold the value. That is the stored format |

## Statements of sealed history

A bank's tester found that a statement of balances cost its nodes several times as much once its versions were sealed. Each line takes two old proofs, and I guessed that hashing the keys under a mark was the cost.
A profile showed otherwise. Over half went on decoding 128 KiB of records to find a header, which one proof did two or three times: to open the version, to get its shards' roots, and to tie it to a later header. The next proof, one version earlier, then decoded the same pieces of records, marks and tables again.

| Option | Verdict |
|---|---|
| Keep the version's boundary in its snapshot | It spares one decoding in three, and none between proofs |
| Smaller pieces of records | More bytes for every transfer, and a new format |
| One call that proves a whole page | The least work, but a new API for three clients |
| **A cache of decoded pieces, which clients' reads share** | Chosen. It takes a 128th of the memory, up to 32 MiB. A piece of records is hashed only as far as some read has needed |

The first form also skipped the read of a piece that it held. Four tests then failed, since a read no longer met a file that hung or had gone bad. That is how a node learns of damage and of an absent volume between scrubs, so the read stays, and only decoding and hashing are shared.
It cost no processor time that I could measure on a memory disk. A slow cold volume would gain from the first form, which is the commit before.

One validator of 1 GiB had a million accounts and 150,000 Zipf transfers, on a memory disk. The figures are its processor time and reads for `statement --limit 300` after a restart, from one run each on a busy machine.

| | From the logs | Sealed, before | Skipping reads too | **Sharing what is decoded** |
|---|---|---|---|---|
| The busiest account | 1.0 s, 181 MB | 2.6 s, 170 MB | 0.62 s, 33 MB | 0.60 s, 165 MB |
| One that changes in some versions | 1.5 s, 255 MB | 4.5 s, 257 MB | 0.95 s, 62 MB | 0.94 s, 243 MB |
| The second, with `--entries` | 0.07 s | 0.12 s | 0.10 s | 0.09 s |
| 100 scattered old values, each on a new connection | 0.47 s | 0.55 s | 0.57 s | 0.50 s |

The three kinds of piece were cached together, so their own gains are known only from the profile. What is left is hashing the keys under the mark, which grows with the state.
