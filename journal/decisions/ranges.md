# Older history as ranges of the catalog

**The problem.** History below a synced node's floor lived in a nested engine, with its own marker, logs, state, repair and scrub, and many of the files in
`journal/bugs` are about it. It could only grow downwards from the floor. So a node that kept every version and fell behind its peers' floors had to
choose between staying out and deleting all that it had. The options below were compared by reading the code that each would touch, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where older files are listed | Each range is its own part of the one catalog, and starts with a snapshot. Ranges join only in the reader's view | One series for all versions, as first designed. The live stack would then stand on the oldest snapshot, so execution could need a cold or lost file from years ago. Pruning leaves each series with another first version, so the filler would need a seam for each. The floor's records lack their parent's shard roots, and would not merge with the file before. A second catalog in its own folder avoids those too, but needs its own merging, mending, scrub and cold tier |
| Who says what is held | The overall marker, at about 45 bytes for a joined range | The catalog alone. A reader's view would have two sources, and a lost catalog could not tell a range from leftovers that pruning should delete |
| Where a bridge is kept | In the marker, as the inclusion proof of the range's last header, until its gap closes | A new kind of sealed file, which could be lost. Every node that a proof needs from a gap is on or beside that path, or is a peak at which the next range starts |
| A version in a gap | `pruned`, so that clients try another node. Searches and statements end at the gap as they do at a floor, and say so | A new code, which no client of an earlier release would fail over on |
| How a discard keeps files | The Empty marker names the range that the catalog's live files now belong to | Writing a catalog first, which fails on the full disk that a resync may be meant to cure |
| The start of what was the live range | Snapshots that are written from the bases just before the discard. If the stores cannot open, the range stays set aside until peers or the genesis have supplied them | Keeping the bases, which would put a second state layout among the sealed files. Serving the range with its snapshots listed as lost was built first: in the simulation, a node then failed `verify` after its resync |
| A restore to a version inside the range | The files that pass that version are made again up to it, and the rest stays set aside | Serving part of a file. Its repair would need records of a history that was given up |
| When a node takes a snapshot beside its history | After it has been stranded for 30 takeover times, and only if it can keep every version | At once. The simulation then showed a follower doing so before it had heard of a member that could have given it the blocks |

The price of separate parts is one snapshot of the state for each range, which stays after the ranges have joined.

**A wrong guess.** The design took a bridge for granted. But a node needs a snapshot exactly when its peers have pruned the version after its last, and then they
have pruned the accumulator's nodes of the bridge too. If it was the only keeper, its history can never be proved against a later root. Serving it on the word of its own old certificate
was rejected: no read of it could be proved, and a node that had missed a going back would answer from the wrong history. So it stays set aside, the catalog keeps its last
certificate, and `backup create --set-aside` makes of it the same backup that a stranded node could give. Peers now keep [landmarks](landmarks.md), which prove it after all.

**What is left.** A range that is set aside is not moved to the cold folder. Its damage is [now reported](../bugs/set-aside-damage-went-unreported.md). A lost table that starts below
a range's pruned first version is [now mended](../bugs/a-trimmed-range-was-never-mended.md).
