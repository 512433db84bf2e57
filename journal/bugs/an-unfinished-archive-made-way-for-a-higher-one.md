# An unfinished archive made way for a higher one

**Found by** two independent model testers, of the core and of the operator's tools.

**How it showed.** A node was filling in from the only follower that held the old versions. That one died, or came back empty. The node then
deleted what it had fetched, and began again from the validators' floor.

**Cause.** An archive that did not start at version 0 made way once every member had answered. A follower that had been silent for
30 seconds was no longer asked, and an answer does not say that anyone chose to let the versions go.

**Fix.** An archive that has committed a version makes way for no higher one. Counting every listed follower was tried first, and does not
cover the one that comes back empty.

**Test.** `History.AnUnfinishedArchiveMakesWayForNoHigherOne`.

**Cost.** Where every peer has pruned its next versions, the node fills in nothing more until its operator removes that archive. `status` says that it waits.
