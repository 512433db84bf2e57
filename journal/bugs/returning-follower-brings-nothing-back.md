# A follower that returned before the next commit served versions that were then given up

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** A follower that permits had left out came back to an idle network. It proved its version 30
to a fresh read, and the next payment gave that version up.

**Cause.** The follower did not notice that the stub had passed it over.

**Fix.** A node that a later era's stub has passed over does not serve. The next commit then halts it.
The first fix also had the stub begin again from the follower's certificate, which [was undone](returning-follower-stops-revived-network.md).

**Test.** `Fence.AFollowerThatReturnsBeforeTheNextCommitNeitherServesNorHoldsItUp` in the simulation.
