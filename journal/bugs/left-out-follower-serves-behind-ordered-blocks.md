# A left-out follower served once other blocks reached its version

**Found by.** A model's review of [an earlier fix](left-out-node-serves-before-the-stub.md).

**How it showed.** Permits went on from 3 without a follower that held 4. While the new version 4 was ordered and not yet
certified, the follower answered fresh reads from the old one.

**Cause.** It took itself for passed over only while the stub's newest block was below its commit point.

**Fix.** It compares what the stub has certified. That is either a certificate which the follower can check its history
against, or the era's first, which brings the fence. A latch was rejected: a follower that starts late would never set it.

**Test.** `Fence.AFollowerThatWasLeftOutDoesNotServeWhenOtherBlocksReachItsVersion` in the simulation, and `RevivalModel`.
