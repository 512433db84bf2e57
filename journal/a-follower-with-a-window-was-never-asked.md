# A follower with a window, or with damage, was never asked

**Found by** an independent model tester of the core.

**How it showed.** The validator pruned. A lagging follower was `stranded`, and advised `resync --last-copy`, though another follower with a long
window served every block. And two followers with one bad bit each, in different versions, never mended each other.

**Cause.** A follower that had not spoken to the node was a source only if it kept everything and knew of no damage, or reached below the node's own floor.

**Fix.** Every member that is said to hold versions, and is not halted, is a source. Those that have been heard lately are still asked first.

**Test.** `FollowerSources.OneWithALongWindowSavesAnotherFromBeingStranded`. Both of the tester's cases pass.

**Cost.** A node that syncs or repairs may open links to followers that prune, as it did to those that do not.
