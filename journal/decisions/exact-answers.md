# Exact answers about ranges, and streams that cannot mislead

**Problem.** Scripts that used the shipped clients as a payer would found answers that were not so. A statement had 116
entries or 7, by which node answered. A pruning node listed its floor as a change. The verifying client accepted a payment
moved three versions later. A stream that resumed after a restore missed five payments, and one from a cut-off node stayed
silent for as long as it was watched.

## The floor in a statement

The state knows what a key held at the floor, and not which version wrote it.

| Option | Why not, or why |
|---|---|
| Cover only the versions above the floor | Exact, but a window of ten versions gives statements for nine |
| Keep one hidden version below the floor | A node that began from a snapshot has none, and every user of the floor would need two numbers |
| Have the state report its log's records at the floor | A restored floor has none, and each state layout would have to do it |
| **Read the floor's write sets** | One version's read, on a statement's last page only, and the same for every layout |

Write sets also hold deletions of absent records, so a record that the floor deleted stays unknown. The page then says that it
ends one version higher. Accounts and clients are never deleted, so one that is absent at the floor has a whole statement
on any node. Without that, every statement on a ledger that all nodes prune would have ended in an error.

An incomplete statement is an error, after the lines that are known. A note on standard error with exit 0 was the old
behaviour, and no script reads it.

## Proving a date

The value at a version shows only that the payment came at or before it. The value one version earlier dates it. That alone
would refuse true entries, since a version can write a key and leave its value as it was, so those are proved from the
version's transactions. Proving that nothing was left out would take every version in the range, which is the stream's job.

## Resuming a stream

A version number names different blocks before and after a restore, and a header does not. The first plan was to call any start
beyond the ledger a `mismatch`. That can be false: one node may commit a version before a quorum has, so a reader can be
honestly ahead of a fresh read elsewhere. Such a start is `not_yet_committed`, which is always true, and `mismatch` is kept for
two headers that differ. The stream no longer waits for far versions, because a reader that waits is the one that misses a new history.

An idle stream asks a quorum for the newest version every 2 s, as a fresh read does. Watching the node's links would cost
nothing, but a node with live links can still be stuck behind. Heartbeat messages would have put parts that are no version into
every existing reader's loop.

## Parts for stock clients

A value may be 4 MiB, a transaction holds it twice, and a stock client takes 4 MiB. So no way of keeping transactions whole works.
Pieces could have gone in a new field of the part, but a reader that does not know the field would skip the transaction with no sign. In place of
the transaction, it meets one with no operation and no outcome.

## Reads

One validator with 256 MiB, 200,000 accounts, and 8,000 versions of 5 to 15 transfers by one client, just restarted. Single runs on a
machine with other work, so the counts of reads are firm and the times are not.

| Work | Before | After | What changed |
|---|---|---|---|
| Proved stream: reads a version | 44.5 | 1.9 | One proof from disk for each run of versions, and the rest computed from the records in hand (3.7). Then reads of 32 KiB in place of 8 |
| Proved stream: transactions a second | 1,300 | 23,000 | The same |
| Unproved stream: reads a version | 2.7 | 0.8 | Reads of 32 KiB |
| An old receipt: reads | 424 | 136 | The search guesses from the client's rate, where it doubled and bisected |
| 10,000 old proofs: reads after the caller left | 2.2 million | under 7,000 | The caller is looked for between slices of 32 keys |

Each sample of a receipt's search still costs about 20 reads, most of them to find a version in a log with no index. One descent
of the client's chain, comparing values, would cost about as much as one sample (reasoned), and needs a new call in the state.
A proved stream of headers alone has no records in hand, and still reads a proof for each version.

## Export

A page is a snapshot chunk, so completeness needs no new proof. The cursor is a key's hash and not a page number, so
an export resumes from its own last line on any node. A lease would keep the version from being pruned meanwhile, but any reader
could then stop a node's retention and fill its disk.
