# A given-up request made a retry run twice

**Found by.** A model's review of [an earlier fix](given-up-origins-disown-new-payment.md), and an independent model
tester of clients' records.

**How it showed.** A validator that had missed a revival told a follower that version 4 was another request's. The follower
then ordered a whole block's retry again, although that block had made the new version 4.

**Cause.** There were three. A validator's answer about origins was read without the fence. A fence may take in a block of
its own era, if the stub changed. And only the latest fence is kept, so
after a second revival nothing voided what the first had given up.

**Fix.** An era has only one history. So a term before the fence says whose a version is only as far as the node itself has
committed under that era's certificates. That holds for what it is told too.

Keeping every fence was rejected, since a loss of disks forgets the earlier ones anyway. The first fix believed no term before the
fence, and a payment that was in doubt when the disks were lost then never settled.

**Test.** `Fence.AGivenUpRequestNeverMakesARetryRunTwice` and `Fence.ARetryFindsItsVersionAfterPermitsThatGaveNothingUp` in the
simulation, `Origins.AHistoryThatWasGivenUpHasNoSay` and `RevivalModel`.

**Cost.** A node that starts after the new era's first commit has no such certificate. It cannot say whose the earlier versions are.
