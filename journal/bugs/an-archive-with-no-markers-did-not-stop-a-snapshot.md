# An archive with no markers did not stop a snapshot

**Found by** a model's reading of every path that removes an archive, and shown in the simulator.

**How it showed.** A node at version 0 had an archive that had lost both markers. It took a snapshot by itself, which deleted the archive's stores.

**Cause.** `FindOlderHistory` reported such an archive only by lowering the floor at stake to version 0, which says nothing of a directory that is there already.

**Fix.** For a directory with no version above 0 it reports the archive as unreadable. The node replays or is stranded, and a discard takes every version to be at stake.

**Test.** `History.NorOverOneThatHasLostItsMarkers`.

**Cost.** Such a node waits for an operator if its peers have pruned the blocks.
