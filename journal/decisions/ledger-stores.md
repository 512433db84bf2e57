# The five ledger stores

## The problem

Transactions, events, write sets, the accumulator and the metadata keep every version for ever. They
had to grow by under 250 bytes a transfer, stay off the path that decides when the next block can
execute, and find any old version with no index in memory.

Figures are from `ledger_benchmark` (`bench/ledger`): Zipf transfers over 100 million names, through
the real engine with a state that holds nothing but still makes its 17 writes. Each is one run, on an
AMD EPYC whose 32 cores and disk other jobs were sharing (load about 25). The disk's sector is 4,096
bytes.

## Compression (measured)

The three record lists of a transfer, in 64 KiB pieces:

| Option | Bytes, blocks of 2,000 | ns | Bytes, blocks of 150 | ns |
|---|---|---|---|---|
| None | 130 | 0 | 130 | 0 |
| LZ4 | 69 | 284 | 77 | 274 |
| zstd, level -1 | 59 | 412 | 62 | 517 |
| **zstd, level 1** | **41** | **483** | **41** | **627** |
| zstd, level 3 | 43 | 692 | 44 | 840 |

I expected LZ4 to be several times cheaper. On records this short it is not even twice, because it
finds little to match: the names are digits, which need an entropy coder. Level 1 costs half a core
at a million transfers a second, and level 3 is worse on both counts. The benchmark's names and
balances are more regular than real ones will be, so the sizes are a floor.

`Prepare` only copies the lists. The thread that flushes a store packs them, in parallel pieces. The
same copy is the cache that serves recent versions.

## The accumulator (reasoned)

| Stored | Bytes a leaf | Cost |
|---|---|---|
| Every node | 64 | Would be the largest of the five by far |
| Level 4 and up | 4 | A proof decompresses three stores, for up to 16 versions if blocks are small |
| **Leaves, and level 4 and up** | **36** | At most seven hashes for a missing node |

Keeping the leaves also lets a read of one transaction be checked against something other than its
own checksum. Each frame repeats its starting frontier and two headers, under 1.5 KB a version. That
makes pruning a matter of dropping files, and lets the metadata and the accumulator rebuild each
other.

## What it came to

| Transfers a block | Bytes a transfer, five stores | `Prepare` p50 | To committed, p50 and p99 | Processor a block | Four in flight |
|---|---|---|---|---|---|
| 150 (4 threads) | 160 | 0.16 ms | 4.5, 9.0 ms | 4.6 ms | 49,000 tx/s |
| 2,000 (16) | 84 | 0.37 ms | 4.4, 7.5 ms | 5.5 ms | 580,000 tx/s |
| 20,000 (16) | 78 | 2.1 ms | 7.0, 9.5 ms | 24 ms | 3,300,000 tx/s |

Small blocks are ruled by the sector and not by their contents. Each store's frame takes at least one,
so at 150 transfers half of the 160 bytes is padding, and the metadata spends 4,096 bytes on 210. The
whole node, with its 22 stores, then grows by 624 bytes a transfer. Sharing a sector between versions
would mend that, but a torn write could then reach committed bytes, so the padding stays.

## Reading old versions

There is no index. The log finds a version by interpolation, and a proof finds the version of a leaf
the same way, from the headers' accumulator sizes. With nothing cached, one old transaction took 2 to
4 ms at the median and an inclusion proof of a random leaf 8 to 11 ms (p99 12 to 95 ms), over 200 to
4,000 versions. It should grow with the logarithm of the history, which was not measured. Keeping the
other stores' positions in the metadata would save four searches a read. I did not build it: those
positions exist only after compression, so the metadata's write would have to wait for the others.
