# Executing a block

## The problem

The cached goal is a million transfers a second, which leaves 1 µs a transfer for every step that
cannot overlap with the block before. Zipf traffic makes most transfers depend on an earlier one in
the same block: of 10 million accounts, the hottest alone is on one side of about a tenth of all
transfers. Every transfer also reads and writes its client's sequence.

## Options

| Option | Why not, or why |
|---|---|
| A hash map from key to value, filled while executing | Reasoned only. Three SHA-256 calls and three map probes a transfer stay on the serial path, and a cold key stalls it for a whole disk read |
| Optimistic parallel execution | Reasoned only. With these conflicts most transactions run twice or wait, for a rule that costs a few instructions |
| Plan, then run over slots | Built. A transaction names its keys, so decoding, hashing, sorting and prefetching happen in parallel and ahead of time. The serial pass touches only an array of integers |

Events and write sets are encoded afterwards, in parallel, from the two balances that the serial
pass kept for each transfer.

The plan's keys come out sorted by hash, which is the order that the state tree wants, so nothing
is sorted twice.

## Finding a retry's outcome

An index from client and sequence to version would be one more structure to keep behind the commit
point, and would grow by an entry a transaction. The state already has the answer: `c/<client>` only
rises, so a search over versions finds the block that used a sequence. The search steps back in
doubling strides, because retries are nearly always recent, and remembers the block that it found,
because they come in runs.

## Loading a genesis that is larger than memory

The stores load by key-hash prefix. Sorting 100 million generated keys would need 4 GB or temporary
files, and hashing all of them again for each of 4,096 prefixes would take far too long. The loader
keeps one byte of each key's hash, and for each prefix hashes again only the 1 in 256 that match.

## Overlapping execution with the tree

The first pipeline read, executed and prepared a block on one thread, each step a parallel loop. With
the state cached, 16 cores were 10 busy. Timing the steps at blocks of 20,000 gave 2.7 ms to read,
2.1 ms to execute and 11.8 ms to prepare, so the workers idled through the serial parts of the first
two and at the end of every loop.

Block V+1 is now read and executed while V is being prepared. The read may see a key before or after
V, and it does not matter, because V's updates are laid over the result: one merge of two sorted lists.

Thousands of transfers a second, 4 million accounts on a RAM disk, 16 cores of a busy machine, two
runs each. Three of the twelve runs were plainly disturbed by other work, and are in brackets.

| Variant | Blocks of 2,000 | Blocks of 20,000 |
|---|---|---|
| One stage | 417, 457 | 1,091, (445) |
| Execution overlapped, which was kept | (373), 728 | 1,498, 1,509 |
| That, and each worker prefers the same shard in every loop | 558, 717 | 1,560, (1,053) |

The guess behind the last row was that small blocks cost twice the processor time a transfer because
shards wander between cores' caches. It gained nothing that could be told from noise, and was dropped.

Reads have since moved further ahead, and blocks are prepared in runs: see
[processor-time.md](processor-time.md).
