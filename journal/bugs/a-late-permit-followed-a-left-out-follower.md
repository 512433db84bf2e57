# A late holder of a permit followed a follower that was left out

**Found by** an independent model tester who checked a record of clients' requests, and read the fix of [the empty node](an-empty-node-took-a-left-out-snapshot.md).

**How it showed.** Permits for version 100 left out a follower at 130, and three validators served 100. The fourth, empty and with its permit,
heard the follower before it heard a quorum. It fetched 130, and the whole network went on from the versions that had been given up.
If a payment came first, that validator raised its permit to 130 instead, and stayed `starting` until the ledger had passed it.

**Cause.** A holder of a permit asks the followers too, since one may hold the only copy. It took their word at once, though the permit was never going to be used.

**Fix.** It keeps their answers, and weighs them only once a quorum has answered and is too blank, or lacks the permit's version. That was already the rule for validators' reports.

**Test.** `Fence.ALateHolderOfAPermitDoesNotFollowAFollowerThatWasLeftOut`, with and without a commit first, and the mutant `healer-follows-no-follower-beside-a-quorum`.

**Cost.** A validator with a permit begins to fetch from a follower only when a quorum of validators is running.
