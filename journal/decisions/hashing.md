# Hashing

## The problem

A transfer changes three keys. In a tree of 100 million keys that is some fifty inner nodes even
after paths merge within a block, and each node is a 65-byte message, so two SHA-256 blocks. At
OpenSSL's one-shot price that is about 17 µs a transfer, or 17 cores at a million transfers a second.
The tree's shape is fixed by ICS-23, so only the price of a node can change.

All figures are from `hashing_benchmark` (`bench/hashing`), on one core of an AMD EPYC (Zen 5) that
other jobs were sharing. They are medians of five to nine runs, whose spread was about 15%.

## One node

| Option | ns a node |
|---|---|
| OpenSSL 3's `SHA256()`, which looks up a provider on each call | 332 |
| OpenSSL's deprecated `SHA256_Init`, `Update` and `Final` | 98 |
| SHA instructions by hand, padding built in: one node at a time | 52 |
| The same, two nodes interleaved | 45 |
| The same, four interleaved | 47 |
| Highway, 8 lanes of AVX2 | 88 |
| **Highway, 16 lanes of AVX-512** | **28** |

Sixteen lanes won. Single hashes use the deprecated
calls, which need no code of ours for each processor.

Those eight-lane figures are from this same processor with AVX-512 switched off. At first a processor
with SHA instructions and no AVX-512 ran them too, which [proved dear](disk-limit.md), so it now
interleaves two nodes. On Arm we hash one by one through OpenSSL.

I expected interleaving to double the SHA instructions' rate. It gave 15%, presumably because the
processor already overlaps neighbouring nodes by itself.

The first vector kernel took 32 ns. Its assembly showed that g++ had regrouped each round's sum so that
the term which arrives last went in first, making six dependent steps of a round that needs four. An
empty `asm` statement after each partial sum keeps the order. I expected 20 ns from that and got 28.
Spending one more addition to cut the chain to three steps made it slower, at 29 to 34 ns in three
arrangements, so the number of instructions now matters more than their order.

Words get into lanes by 16-byte loads and a 4 by 4 transpose. Gather instructions were not tried.
A pass costs about 470 ns however few lanes are busy, so fewer than five nodes go one by one.

## Messages of mixed length

Keys, values and accumulator leaves differ in length, and lanes run in step. Refilling a lane as its
message ends would keep all of them busy, but needs masks and a scalar step for each lane on every
block; that was only reasoned about. Instead messages wait in bins by their number of blocks, and a
bin runs when it can fill the lanes. Leftovers, and messages over 2 KiB, go one by one, so a batch is
never slower than that.

| Message | One by one | In lanes |
|---|---|---|
| 8 bytes | 55 ns | 20 ns |
| 200 bytes | 153 ns | 58 ns |
| 512 bytes | 326 ns | 116 ns |

## Filling the lanes from a sparse tree

A run of sorted leaves has 1.44 inner nodes a leaf, which is 40 ns of hashing. The rest is the cost
of finding the nodes.

The first version (commit 24ed254) walked the tree from the top, split each run by binary search,
and sorted the nodes by height. The second takes the depth at which each pair of neighbouring key
hashes forks, sorts those, and works up one depth at a time, with almost no branch that depends on a
hash. It also cuts large runs into pieces of 4,096 leaves, which stay in the cache.

| ns a leaf | Top down | By fork depth |
|---|---|---|
| One run of 262,144 leaves | 113 | 61 |
| Runs of 32 leaves, 64 to a call | 79 | 60 |
| Runs of 32 leaves, one to a call | 153 | 140 |
| Checking a chunk of 50,000 balances, keys and values included | 152 | 129 |
| The same, of 512-byte records | 331 | 295 |

One small run cannot fill the lanes, whichever way it is walked. That is why `RootsOf` takes many.

Building, hashing and accumulating the leaf of a 190-byte transaction takes 106 ns in blocks of
2,000. Encoding an ICS-23 proof of 27 levels takes 245 ns.
