# Compressing a block once

Links compressed only on paths of 4 ms or more, and each copy by itself. Relays gather beside the stub, so most of the stub's
eleven copies went plain. In the [simulation](simulated-links.md) it sent 224 Mbit/s at 15,000 tx/s, a relay up to 201, and
1 Gbit/s gave out at 66,700 tx/s.

## Options

| Option | Outcome |
|---|---|
| Compress on every link | Not built. The same bytes on the wire, for 120 compressions of each block |
| Binary names | Saves 5 more bytes a transfer, in a throwaway prototype |
| Pack every bulletin, up to the block limit | Not built. Links find room for a message by its size, so 64 MiB of zeros in a few KB would pass every guard on memory, and the stub's one thread would stop to compress it |
| Pack offers and answers to Wants too | Not built. Each has one receiver, so a far link already compresses it just once, and a near one has no need |
| **Pack a signed bulletin of 1,400 bytes to 4 MiB, whole** | Chosen. The stub joins submissions up to 2 MiB, so only one large submission exceeds it. Links compress that in pieces, as before |

4 MiB is both what links take without finding room, and the bytes that the smallest block limit allows. The size is checked before
anything is allocated, and queues count the expanded size. The signature and the block's hash are of the plain bytes, so damage
is found before a relay passes anything on. What does not shrink is still marked as packed, so no link tries again.

## What it gains by itself (simulated)

120 validators, with the range over two or three seeds. A rate above the offer is a backlog from the start that is clearing.

| Case | Before | After | The prototype, after |
|---|---|---|---|
| Weak hosts, 15,000 offered | 11,200 to 13,100 tx/s, p99 2.3 to 2.6 s and growing | Held, p99 630 to 713 ms | Held, 708 ms |
| 1 Gbit/s, 15,000 offered | p99 316 to 318 ms. The stub sends 224 to 232 Mbit/s | 311 to 313 ms, 135 Mbit/s | |
| The same with 1% loss | p99 454 to 475 ms | 467 to 496 ms | |
| 1 Gbit/s, 100,000 offered | 66,700 tx/s | Held, p99 1.1 s. The stub sends 790 Mbit/s | Held, 493 ms |

The last row misses the goal of 500 ms. Its load begins at once on cold lanes, and links that are four fifths full clear that backlog slowly.
One run that waited 5 s in place of 2, with repair from peers, was still clearing it, at 116,400 tx/s and a p99 of 669 ms. The settled p99 was not measured.

## What it costs (measured)

By themselves, on blocks of 400 to 10,000 times 150 hex digits, packing takes 0.22 to 0.25 µs a transfer and expanding 0.07 to 0.11. On noise each takes 0.05 or less.
The smallest packed block costs 18 µs to pack and 13 to expand, mostly to set zstd up.

Four validators ran as real processes at 30,000 tx/s on 64-digit names, three times each in turn, on a machine that other work overloaded. The cost is within the noise:

| Processor time for a transfer | Before | With both changes |
|---|---|---|
| Both stubs | 5.5, 4.7 and 5.8 µs | 5.5, 5.3 and 5.4 µs |
| A validator | 25.3, 22.0 and 24.5 µs | 23.4, 23.1 and 23.8 µs |

The highest rate at four validators was not measured.

`tallyfold bench` at first fed its replica plain bulletins, which left out work that a validator now does. It now packs each block before that is due,
while the next is made. In a profile on 64-digit names, packing and expanding together took 0.5 µs a transfer, or 3.4% of the process, and the packing is not a validator's cost.
Flat out on an overloaded machine, four pairs of 3 s runs gave 398,000 to 501,000 tx/s before and 389,000 to 429,000 after. That is more than the profile explains,
and it has not been repeated on a quiet machine.
