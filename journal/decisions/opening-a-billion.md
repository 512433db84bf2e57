# Opening a ledger with a billion accounts

## The problem

A billion generated accounts could not be loaded: after 23 minutes on 32 cores, 16 of about 50 GB were written. The engine reads
an opening state by prefix of the keys' hashes, about 4 MiB at a time. The reader kept the first byte of each key's hash, so for
every prefix it hashed a 256th of all keys again. With 65,536 prefixes that is 256 hashes a key, and the time is quadratic.
The byte a key also stayed in memory for the life of the process, outside every budget.

A real ledger could not be opened at that size at all. A genesis is TOML of at most 256 MiB, and its lists stay in memory.

## Generated keys

| Option | Memory | Time | |
|---|---|---|---|
| Keep two bytes of each hash | 2 B a key | Each prefix still scans them all: 131 TB of memory reads at a billion | Computed, and not built |
| Keep each key's number under its prefix | 5 B a key | Linear | Half of a 1 GiB node at 100 million |
| **Keep the gaps between those numbers, as varints** | 2 to 3 B a key | Linear: two hashes a key | Chosen |

The readers that arrive first build the index together, in 32 stripes. It is dropped once the prefixes that were read add up to
every hash, which is before the tree is built.

On a quiet machine held to 16 cores, with names of 16 digits, the two builds took turns:

| Load until serving | Before | After |
|---|---|---|
| 50 million in 1 GiB, three runs | 17.3, 16.4 and 15.6 s | 5.6, 5.7 and 5.4 s |
| A billion in 16 GiB, one run | Not finished | 123 s, with a peak of 4.0 GiB and 49 GB on disk |

That billion opened again in 1.7 s after a clean stop. Its first 20 s of Zipf transfers ran at 138,000 a second with 0.81 reads each,
before the cache was warm. That was with buckets of 64 keys, before the tree was rebuilt.

## A file of lines

A genesis may name a file of `export`'s lines and its SHA-256.

- **Require the order that `export` prints, and seek in the file.** That needs no scratch space. But a state that comes from another
  system is in no such order, so it would need a sorting command as well. It also reads the file again after hashing it, so a file
  that changed meanwhile would give a state that the hash does not name.
- **Sorted runs, merged at each read.** Each prefix would read a little of every run, so the reads grow with the square of the size.
- **Deal the lines into piles on disk by their hashes, eight bits at a time.** Chosen. Hashes are even, so two deals bring 128 GB down to
  piles of 2 MiB, which are sorted in memory when they are read. One reading both hashes and deals. The scratch file has no name, so
  no crash leaves it behind. A key that is repeated over and over is the only uneven input, and a pile is checked for repeats each
  time it doubles, so that fails early.

`config check` took 4.7 s of processor time for 5 million IBANs and 47.5 s for 50 million (2.8 GB), with a peak of 88 and 89 MiB, on tmpfs on a
busy machine. What does grow is the list of pieces, by 16 bytes for each 32 KiB. A file of a billion lines has not been run.

A node with an empty disk sorts the file twice: once at its start, so that a mistake ends the process with a clear error and not as a halt,
and again if it builds version 0. Keeping the first result would hold the scratch space for ever on a node that syncs a snapshot instead.

A genesis with a file may list and generate nothing else. Allowing both would need a search for repeats across three sources, for no use that we could name.
