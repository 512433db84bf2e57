# Reading below the horizon

## The problem

The files could [answer for sealed versions](reading-without-logs.md), but only as a last resort, two reads at a time. Worse, the newest version needed old logs.
A page keeps only the hash of a large value, and omits a 64-digit key, so execution, proofs of absence and exports all followed positions of any age. A list of every reader of log bytes showed this.

## What it costs and gives

These are runs of `bench/sealed/old_values_benchmark` in 1 GiB, on a machine with two to four times as much work as cores. Counts and processor times mean most.
The first table is of 10 million accounts of 64 digits and 1.9 million Zipf transfers in blocks of 500, with the logs deleted. It has two runs, before and after index lists were cached.

| Measure | Goal | Before | After |
|---|---|---|---|
| An old value with its header, p99 | 2 ms | 0.93 ms, 2.2 reads | 1.40 ms, 1.2 reads |
| An old proof, p50 and p99 | 100 ms | 13 and 24 ms | 13 and 20 ms |
| An old proof of absence, p99 | 100 ms | 28 ms | 46 ms |
| A busy account's entries a second, four threads | 10,000 | 53,000 | 42,000 |
| Sparse accounts' entries a second | 10,000 | **2,200** | **2,000** |
| Keys exported a second by one thread, old version | | 900,000 | 990,000 |

Two smaller ledgers, of opened accounts and of 512-byte records, gave old values a p99 of 2.6 to 4.8 ms with as few reads, so on a busy disk that goal is missed. Their busiest keys gave 7,900 and 1,600 to 2,600 entries a second.

Execution's reads were measured on 300,000 records of 512 bytes, in lots of 200 keys on one thread. The first and last rows are three alternating runs.

| Source | Reads a key | Processor time a key | A lot, p50 |
|---|---|---|---|
| The logs | 0.5 to 0.6 | 23, 18 and 14 µs | 46, 26 and 17 ms |
| Tables, some without spans | 1.3 | 37 µs | Twice the logs' in that run |
| The same with index lists cached | 0.9 | 47 to 54 µs | Two to three times the logs' |
| Tables with spans, lists cached | 0.6 | 29, 44 and 33 µs | 24, 63 and 27 ms |

So a value takes one read, as before, but of 20 KB in place of 4, and about twice the processor time. Transfers make no such read, since pages hold balances.

## Choices

- **A position says only where to look first.** Each answer is checked against the page's hash or the next record's digest, and a refusal tries the whole stack and then the base. So neither repairs nor pruning need keep positions exact.
- **A large value has a piece of its own,** and a cursor stands on it after reading 2 KiB. The options that lost were not built:

  | Option | Why it lost |
  |---|---|
  | Keep the two turns for large pieces | Execution would wait behind exports, and a scan would hold one large piece for each file |
  | Borrow the memory from the host | A reader that holds the host's memory would wait for more of it |
  | Unpack a piece's values lazily | It needs a second, streaming decoder, only for files that no release wrote |

- **A large transaction must be hashed** for its version's header, so one reader at a time holds it, and keeps only its hashes.
- **A list of changes hands over at the sealed point,** just as it does to an archive. The caller names that version, because a log's horizon may rise during the call.
- **Turns grow with memory:** one proof or chunk for each 256 MiB, from 2 to 16, and one other old read for each 64 MiB. Execution and recent reads take none.
  The state gives up a 64th of memory, and 64 MiB at most. A node of 256 MiB peaked at 167 MiB under 200 readers of values up to 3 MB, and refused many of them as overloaded.

## What is still slow

- A sparse entry hashes about 2.4 pieces of records for its proof, at 700 µs in all. Storing nodes from level 4 would spare most of that for 4 B a transfer, but a merge holds its nodes in memory, which would then be 60 MB. It was not built.
- An old proof hashes every value below its mark, where pages kept those hashes. Storing a large value's hash in its table would end that.

## What went wrong

- I took a cache of index lists for the cure of slow execution. It removed a read, and no time that I could measure. The rest of the gap in reads went when the data had spans, which the build that sealed my first data did not record.
- `TableCursor::Find` still looked at the entry that it had just learned not to read, and crashed. The first test with large values found it.
- Reading found that a statement [opened every table of its shard](../bugs/a-statement-opened-every-table.md).
