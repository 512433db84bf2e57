# A given-up request made a retry run twice

**Found by.** A model's review of [an earlier fix](given-up-origins-disown-new-payment.md), and the model developer who
followed that lead.

**How it showed.** A validator that had missed a revival told a follower that version 4 was another request's. The follower
then ordered a whole block's retry again, although that block had made the new version 4.

**Cause.** There were two. A validator's answer about origins was read without the fence. And only the latest fence is kept, so
after a second revival nothing voided what the first had given up.

**Fix.** No term before the latest fence says whose a version is, in what a node keeps, tells or is told.

Keeping every fence was rejected, since a loss of disks forgets the earlier ones anyway.

**Test.** `Fence.AGivenUpRequestNeverMakesARetryRunTwice` in the simulation, and `RevivalModel`.

**Cost.** A whole block's retry across permits or going back fails as `unavailable`, and names the version in doubt.
