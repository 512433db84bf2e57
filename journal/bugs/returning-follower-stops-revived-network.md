# A returning follower stopped a revived network

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** A follower that permits had left out came back before the next commit. It was then lost again, or had
pruned what the validators needed, and nothing committed any more.

**Cause.** The stub began again from the follower's certificate, though nobody could fetch those versions.

**Fix.** A stub no longer hears followers' certificates. The operator gave those versions up with `--without`.

**Test.** `Fence.AFollowerThatReturnsBeforeTheNextCommitNeitherServesNorHoldsItUp` in the simulation. It replaces the
test that the follower's versions came back.

**Cost.** To keep a follower's versions, start it before giving the permits.
