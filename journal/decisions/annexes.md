# Serving history that the engine does not hold

**Superseded** by [Archives leave the running engine](archives-leave-the-engine.md). Annexes have been deleted.

**The problem.** Two kinds of last copy lay on a node's disk unserved: an archive with no room for its import, and a range whose bridge every peer had pruned. The options were compared by reading, and only the last was built.

| Option | Why not, or why |
|---|---|
| Peers keep a bridge for each member that is away | They do not know the member's last version, and may not know the member. One for every pruned version has no bound |
| The gate gives passes on another marker over the same stores | A join or a drop changes the catalog under such a read, and a table that has gone reads as an absent key |
| A read-only engine for each, which `ReadAt` falls back on | Chosen. It has its own catalog, so a file that goes is an error. Nothing that commits, seals or recovers has a branch for it |

An archive is tied to the node by a header that both have, and gives the accumulator's nodes that later proofs lack.

A range with no bridge was served on its certificate alone, which [was wrong](../bugs/a-keeper-served-versions-that-were-replaced.md). [Landmarks](landmarks.md) now prove it, so only archives are annexes.

An annex is [offered to peers](../bugs/an-archive-was-not-passed-on.md), but not counted as a copy, so nobody deletes anything on its word. Each reader has its own threads, and may cache an eighth of the engine's memory.
