# A cut-off holder of a permit followed a follower that was left out

**Found by** an independent model tester who checked a record of clients' requests, and read [the fix before it](a-late-permit-followed-a-left-out-follower.md).

**How it showed.** Permits for version 100 left out a follower at 130. An empty validator had heard the blank quorum, and was then cut off from it.
The others used their permits and served 100. The follower started, the validator fetched 130, and when the cut was mended the network went on from there.

**Cause.** There were two. The validator took the old answers for proof that the ledger had not gone on, and so followed the follower.
And while it sought version 100 it took the highest snapshot on offer, since it had heard of no new era whose fence could void that.

**Fix.** When a follower turns out to be ahead, the validator begins its rounds again, and follows only if a quorum that was asked since is still too blank.
Until it hears a quorum that suffices, it judges snapshots by the fence that its permit's era would make.

A follower that is heard before the others use their permits is still followed, as it should be: its versions are then within reach.

**Failed attempt.** Asking afresh was not enough by itself: the test still failed, which showed the second cause.

**Test.** `Fence.ACutOffHolderOfAPermitDoesNotFollowAFollowerThatWasLeftOut`, with and without a commit first, and a mutant for each half.

**Cost.** One more round trip to a quorum before a validator with a permit follows a follower.
