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
