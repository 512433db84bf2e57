# An empty node took the snapshot of a follower that was left out

**Found by** an independent model tester of the core.

**How it showed.** Permits for version 100 left out a follower at 130, which came back and waited. Before the first commit a validator
started with an empty disk and fetched 130. The whole network then went on from the history that had been given up.

**Cause.** The highest offer is taken, and an era has no fence until its first commit.

**Fix.** Until then a node judges snapshots by the fence that the era would make: an earlier era's versions count only as far as the
validators or the stub report. Having the follower offer nothing was rejected. One that is cut off does not know that it was left out,
and a later permit may need its copy.

**Test.** `Fence.AnEmptyNodeTakesNoSnapshotOfAFollowerThatWasLeftOut` in the simulation.

**Cost.** None.
