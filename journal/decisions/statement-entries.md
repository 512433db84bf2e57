# A statement's entries

**Problem.** A busy account's statement gave 23 lines a second, of balances only. Each line cost the node one old
state proof to list it, and one or two more for the reader's checks. The goal was 10,000 verified entries a second,
with amount and counterparty.

## What proves an entry

| Option | Cost of an entry | Verdict |
|---|---|---|
| State proofs, as for balances | Two old proofs, and nothing inside a version | Too slow by hundreds of times |
| An RFC 6962 path for each | About 25 hashes and 800 bytes (reasoned) | Stock libraries check it, but it more than doubles a page |
| One proof for a page, of the subtrees between its leaves | A few hashes | Chosen. The reader needs only a frontier that can also take whole subtrees |
| Whole versions, as in the stream | All of the ledger's traffic | The only one that shows a gap that cancels out |

The node checks each page with the proof that it sends, so it never hashes a whole version, and reads one a piece at
a time. All pages are proved against one header, and a reader resumes from the last entry that it has proved, so a
node cannot steer it past any.

A count of entries in each account's value would close the gap, but would change every root. The statement of balances
is not derived from entries: if a node hid a credit at the end of one version and its refund at the start of the next,
the first version's closing balance would be false, which state proofs rule out.

## Measurements

`bench/statements.py` sends Zipf transfers among 20,000 of a million accounts with 64-digit names, to one validator of
512 MiB. The busiest account is in a sixth of the transfers, and the sparse one in one of 500. The figures are lines a
second, as the range of three runs, with the client's start. The machine's 32 cores and its disk were shared, with a
load average of 35 to 140, so compare only runs that alternated.

The first build read one version after another. At a load average of about 35, on 300,000 transfers:

| Blocks | Busiest, by command | By Python | By Python, unverified | Sparse, by command |
|---|---|---|---|---|
| 2,000 | 25,900 to 29,900 | 22,500 to 24,500 | 38,700 to 42,100 | 680 to 950 |
| 150 | 11,900 to 15,500 | 8,800 to 13,600 | 15,000 to 16,200 | 700 to 880 |

The worst gap was the cost of a version, which is a series of small reads. Threads now make parts of a page, each with
its own part of the proof, and the command fetches four proofs of balances at once. By command, alternating, after a
restart, at a load average of about 100:

| Blocks | Build | Busiest | Sparse | Balances |
|---|---|---|---|---|
| 2,000 | One thread | 13,900 to 18,600 | 380 to 540 | 28 to 45 |
| 2,000 | Four | 14,700 to 19,300 | 710 to 1,100 | 40 to 54 |
| 150 | One thread | 5,100 to 5,500 | 160 to 190 | 38 to 49 |
| 150 | Four | 6,900 to 11,800 | 350 to 670 | 42 to 87 |

The first threaded build was *slower* for the busiest account in blocks of 2,000: 5,800 to 11,000, against 11,200 to
20,200. It threw away a last part that passed the page's bytes, and sought the chain again for each small lot. Both
were changed at once.

The final build, at a load average of 110 to 140:

| Transfers | Blocks | Busiest, by command | By Python | Sparse, by command |
|---|---|---|---|---|
| 300,000 | 2,000 | 12,400 to 13,600 | 6,200 to 14,200 | 460 to 610 |
| 3 million | 2,000 | 9,000 to 11,700 | 7,500 to 13,200 | 260 to 1,020 |
| 300,000 | 150 | 4,900 to 7,700 | 4,400 to 6,400 | 340 to 790 |

The first threaded build gave 3,600 to 4,800 on 3 million transfers in blocks of 150.

## What remains

An account with about one entry a version misses the goal by ten times or more. Its node spends 72% of its time in the
kernel with blocks of 150, and 44% with blocks of 2,000, where zstd takes 20% more. Each version is sought in four logs, and its
write sets are all unpacked. [Sealed tables](sealed-files.md) name the transaction, and would spare most of that.
The Python client still fetches the proofs of balances one at a time.
