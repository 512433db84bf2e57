# Filling gaps by copying and proving

## The problem

A node that took a snapshot got its older history by executing every block again in a nested engine. That held a
second copy of the state, needed its own recovery, repair and pruning, and caused dozens of the bugs in this journal.
`bench/filling.py` also showed it to be slow and large: 36 core-µs a transfer, and 2.2 times a peer's disk when it ended.
The goal was a million transfers a second in 1.25 times a peer's disk.

## What travels

| Option | Why it lost or won |
|---|---|
| Whole sealed files | No two peers cut or merge files alike, so one gap could not be spread over several. A table can be proved only against all its records, and a peer's bytes would be stored |
| Whole versions' records, as repairs ask for them | No new request, but memory grows with the largest version, a sealed peer must decode and hash all that it sends, and the bytes are not compressed |
| **Excerpts**: pieces of records, and a proof of where they end | A sealed peer copies its pieces undecoded, at about a core-µs a transfer with marks and the snapshot. A reply may end inside a version |

Each header and transaction is a leaf of the accumulator, so one path proves everything before an excerpt's end. The
anchor is the header just above the gap, not the commit point, since an archive that is imported knows no later one.

An excerpt is decoded and hashed twice: to prove it, and to seal it. Proving only at a range's end would save that, but
could not tell which of several sources had lied, and would feed unproved bytes to the encoders. We did not try it.

No hash covers the shape of a shard's root. A peer could call an inner node a leaf, and the node would later refuse
proofs at that version. So each claimed leaf is checked with its entry, through the request that repairs use.

Marks are checked against the roots of the records that were just proved. A peer that withholds them cannot be told from
one that lost them. If they are shallower than the state's size calls for, other peers are asked once. The design had
the filler keep asking; that is not built, and such versions only have slower proofs.

Tables are built from proved write sets, but nothing checks that those lead to the state's root, which would take the
second copy of the state. Every node's sealer has checked it, and each proof checks it again.

## Large versions

The sealer borrows memory for a whole large version. The filler must not: large blocks wait for that loan, and it would
be held while a dead peer times out. It drops the tables that have outgrown its share, goes on writing records, and
builds the tables from its own file under a loan that waits for no peer.

## Speed

Zipf transfers among ten million accounts of 64 digits, two sources, 4 GiB and 16 threads, so eight for filling. Files
were in memory. These are single runs on 32 cores with a load average of 60 to 115, so **only processor time and bytes
mean much.** Each includes building version 0's state.

| Design | Transfers | A second | Core-µs each | At the sources | Disk against a peer's |
|---|---|---|---|---|---|
| Nested engine (af57902) | 6.7 million | 57,000 | 36.2 | 4.3 | 2.23 |
| Ranges that end with a thread's memory | 10.5 million | under 130,000; not run to its end | | | |
| Long ranges | 10.5 million | 199,000 | 14.8 | 1.2 | 0.92 |
| The same, with an even last round | 6.7 million | 165,000 | 13.7 | 1.1 | 0.97 |
| **The same, with version 0's state from peers** (see below) | 6.9 million | 134,000 | 15.6 | 3.0 | 1.00 |

We first guessed that the sealer could merge whatever the filler wrote. Ranges of 45,000 transfers kept under two cores
busy, because each step waited for the sealer's one thread to merge and prove the same bytes again. Tables now spill as
unproved sorted runs, up to 32 for a range, and the sealer takes its workers while ranges arrive. We did not measure
those two changes apart.

**The goal for speed is not shown.** At 16 core-µs a million transfers a second need 16 free cores, and filling takes
at most half of a node's threads. The profile is flat: hashing is 15%, and the rest is the encoders and decoders.

A model review filled in 7.3 million transfers among two million accounts, where version 0's state weighs less: 767,000
a second at 9.2 core-µs, and 456,000 at 11.8 under a profiler and a load average of 140. The first kept seven of the
eight threads busy, so more speed needs more threads, or less than the three passes over each record.

With the largest legal transactions in the history, followers of 128, 192, 256 and 512 MiB peaked at 120, 162, 172 and
335 MiB. One of 96 MiB peaked at 98, so it passed its bound.

A follower with 256 MiB filled in 2.8 million transfers, at first under load, through a kill of its own and of a source.
It peaked at 134 MiB.

## What it does not do

A range's first snapshot is published only with its first records, so a restart before then fetches it again. A step is
about a million transfers for each thread.

Version 0's state first came from the node's own genesis. But reading a large opening file sorts it, in memory, disk and
time that the filler can neither bound nor cancel, and a synced node may not have the file. A source that offers version
0 has its state, so it now comes as chunks like any other.
