# A follower with a window, or with damage, was never asked

**Found by** an independent model tester of the core.

**How it showed.** The validator pruned. A lagging follower was `stranded`, and advised `resync --last-copy`, though another follower with a long
window served every block. And two followers with one bad bit each, in different versions, never mended each other.

**Cause.** A follower that had not spoken to the node was a source only if it kept everything and knew of no damage, or reached below the node's own floor.

**Fix.** Besides those that keep everything, the sources are now those that reach below every sound validator's floor.

**Failed attempt.** We first listed every follower that held anything. An independent model tester of that fix showed that three pruning followers
which could not be dialled then stopped a node from filling in its history, and slowed its syncs, though they had nothing that it needed.

**Test.** `FollowerSources.OneWithALongWindowSavesAnotherFromBeingStranded`, and for the failed attempt `ThoseThatHoldLessThanTheValidatorsAreNotWaitedFor`.
The testers' cases pass.

**Cost.** A node that syncs or repairs may open links to followers that prune less than the validators, as it did to those that do not.
