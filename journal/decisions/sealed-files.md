# Sealed files

## The problem

A version takes 90,115 B of padded logs however little it holds, and a busy transfer 903 B. A
statement gives 23 lines a second, since every line walks a chain through the logs and costs a proof.
Repacking finished logs in place would cut those sizes to 1,909 B and 567 B (throwaway prototype), and
would make nothing faster. Copying committed versions into immutable files was estimated at 225 B.

`src/sealed` is the format of those files, with its readers, writers and proofs. [Sealing in the engine](sealing.md)
came later, and changed the parity and the description. Each header gives its part of the format.

## What it costs

These figures are from `bench/sealed`: a million transfers between names of 64 digits, in blocks of 360,
from 256 clients in turn, run by the real executor. Shard roots are random stand-ins. Sizes are of whole
files, with index, checksums and parity. Figures in brackets are from the throwaway prototype, which
counted none of those and no piece's boundary.

| Bytes a transfer | Zipf, 10 million accounts | Zipf, 4 billion | Uniform, 4 billion |
|---|---|---|---|
| Records | 75.3 (68) | 80.2 (71) | 87.7 (79) |
| Tables of a million transfers | 31.0 (29) | 47.8 (45) | 84.4 (79) |
| Tables of a quarter of a million | 37.8 | 52.7 | 84.2 |

Records miss the prototype's figure by 7 to 9 B, and tables by 2 to 5 B. Parity and checksums are 1.8%
of that. By estimate, each piece's boundary adds 4 B to records, and each version's block hash and roots
1.6 B. The prototype's tables also kept one entry for a key and version, with no transaction index.

An empty version takes 42 B, and one with a single transfer 266 B. Marks will add to both. Each file has
at least two sectors, so a range costs 136 KiB at least until it is merged. A quiet ledger must not seal
every version by itself.

The times are one thread's processor time on files in memory, so they leave out the device. They are the
range of three runs for each of the two Zipf cases, on a machine with twice as much work as cores.

| Work | Time |
|---|---|
| Hash and encode records, and collect the writes | 4.4 to 5.7 µs a transfer |
| Sort and write tables, read everything back and prove it | 2.8 to 3.5 µs a transfer |
| Merge tables and prove the result | 1.7 to 2.2 µs a transfer |
| A value in one table, from a new cursor | 67 to 121 µs |
| A transaction, from a new cursor | 53 to 92 µs (40 to 60) |
| A header; an accumulator node | 148 to 262 µs; 177 to 301 µs |
| A header among quiet versions | 442 to 522 µs |
| A statement's entry, for the busiest account; for the hundredth | 7 to 13 µs; 55 to 90 µs |

Sealing 15,000 transfers a second thus takes an eighth of a core.

## The options

Each row changes one thing, on Zipf transfers among 10 million accounts. Table pieces were then 32 KiB.

| Option | Records | Tables | Verdict |
|---|---|---|---|
| As first built | 75.3 | 30.4 | |
| No references to names | 142.8 | | References are most of the gain |
| No zstd | 123.6 | 41.5 | |
| Hex digits not packed | 79.7 | 32.1 | Kept for 6%. I expected far more, but zstd's Huffman coder nearly packs them |
| Numbers whole, not as differences | 75.7 | 32.9 | Kept for tables. Records share the code, and gain almost nothing |
| zstd level 3 | 75.4 | 30.4 | No gain |
| zstd level 9 | 75.0 | 30.3 | 0.5% for about half as much time again. Level 1 stays |
| Records pieces of 64 KiB; 32 KiB | 83.4; 96.2 | | Too dear: each piece lists the busy keys again. 128 KiB stays |
| Table pieces of 16; 8; 4 KiB | | 31.0; 32.0; 33.1 | A lookup took 115; 66; 35 µs, against 192 µs. 16 KiB was chosen |

A lookup decodes a whole piece and hashes its keys, and a stack needs up to nine. Pieces of 8 KiB remain
open, since the decoder takes any size up to 32 KiB. They would double the index that stays in memory.

**One transaction.** I first decoded the whole piece, which took 102 to 182 µs and missed 10,000 entries
a second. Stepping over the others, with their keys left packed, took 50 to 77 µs in alternate runs.
A busy account needs many transactions from each piece, so a cursor decodes it whole on the second visit.

**Accumulator nodes.** The design kept nodes from level 8 up in the index. None is stored. A piece starts
with the frontier, so the piece that holds a node's last leaf completes that node at any level. A proof's
left siblings are in one piece, and each right sibling costs at most one more, so twenty take 6 ms of
processor time by estimate. That removes a second index. The last section says what it leaves to do.

**Parity.** A parity sector with a checksum of its own would vouch for itself, even if memory had flipped
while it was computed, and a mended sector would then be wrong with nothing to show it. So parity is the XOR of
whole sectors, checksums included, and a mended sector must pass its own. Two bad sectors in one group
lose those two and no others, unless one holds the footer or the index. Neighbours often fail together, and interleaving two groups would mend such
a pair at twice the writer's memory. It was not built.

**The end of a file.** The footer is found from the file's size. A value could hold a false footer that a
cut exposes, so the last data sector's checksum says that it is the last. A file that is cut short is lost.

**The identity** is in the file's name and not inside it, so no sector must be read before the others can
be checked. A file that has lost its name cannot be read.

**Two writes to one key in a transaction.** The design gave each an entry. They would share a position, and
a sum that ignores order could not prove which came last. Only the last has an entry.

**The sum** adds keyed SHA-256 hashes. XXH3 is faster, but promises nothing against chosen inputs. The
expected sum comes from the stored records while they are being proved. Taken from the builder's
buffer, it would agree with any fault in that buffer.

**Reading back** also checks parity. A proof alone passes a file that was written with one bad sector,
since the reader mends it, and that file would start life with no protection.

## What a model's review found

- A scan never ended on a false table with an entry beyond the table's versions. It sought past a key
  only as far as the last version, and found the same entry again. It now seeks past every version.
- A false piece of records could list one empty key as new millions of times, at two plain bytes and 56
  bytes of memory each. One of 4 KB took 4.2 GB. The decoder now takes no more keys than could
  differ, and that piece is refused within 1.2 GB. That is still large, because a true piece may hold
  four records of 64 MiB. Reading one transaction also stepped over any number of empty versions.
- The encoder kept keys in a hash table with a fixed seed, so a client's colliding names could make it
  quadratic. This was found by reading, and has no test. An ordered map took 3.7 to 4.6 µs a transfer to
  hash and encode, against 3.6 to 4.1 µs in alternate runs.

All three departures from the design stand. Settlement writes no key twice in a transaction: it refuses a
transfer to the payer, and a write that names a record twice. So a statement loses no line. An embedder's
earlier write is never part of any state, and stays in the records. A statement must compare an entry with
the **last** write to that key in its transaction.

## What the next stage must add

No node has stored these files, so the first three may still change the format without a migration.

1. **Each file's first and last leaf, in its description.** `Node` needs the file that holds a leaf, and
   the catalog can find files only by version.
2. **The hash of the header before each file.** The catalog compares histories only where two files end
   at one version, and a merge of tables compares none. After going back, it would list a file of the old
   history beside one of the new, or accept it as cover.
3. **A second way to a file's root,** such as its extent in the catalog. The footer and its parity are
   neighbours, so one 8 KiB fault there loses the whole file.
4. **A check of write sets against the state.** Tables are proved against write sets, and no header ties
   those to the state root. The engine takes a block's updates on trust, and never parses its write sets.
   If an embedder's two disagree, old values would silently change at sealing, and a write set that does
   not parse would stop sealing for good. Compare each version's last writes with what the shards logged
   before any read uses a table, and keep the logs where they differ.
5. **Inclusion proofs that take their left siblings from the leaf's own piece.** `ProveInclusion` over
   `Node` looks for each in the piece that completed it, which may be pruned or in a gap. Right siblings
   come from later files, the live accumulator, or a bridge across a gap. An old proof may touch twenty
   files at four reads each, which is most of a second on a spinning disk by estimate. High nodes are
   few and shared by many proofs, so they need a cache. One lost piece also fails every proof that needs
   a right sibling from it, until it is fetched again.
6. **A memory bound for peers' pieces.** The filler must pass the decoder a limit of its own, and raise it
   for one piece at a time. `RecordsCursor::Read` holds a whole version, of up to 1 GiB.
