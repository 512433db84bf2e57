# Slow links took a member past its memory bound

**Found by** an independent model tester of the network, in 0.4.0.

**How it shows.** Sixteen slow followers and blocks of 3.9 MiB took a validator of 256 MiB to 278 MiB, in two runs of four. Three slow validators and blocks of 25 MiB took a stub to 283 MiB.

**Cause.** Each lane of each link had its own 16 MiB, and slow links come to hold different blocks. Only messages of over 4 MiB were counted, and on a stub none.

**Fix.** All links share a quarter of the memory. Beyond half of that, a link that is behind takes no block or reply. Beyond all of it, no follower does. The validator then peaked at 182 MiB, in one run on a busy machine.

**Cost.** While slow links fill that quarter, a fast follower has to take turns with them.

**What is left.** The stub still reached 281 MiB, which is a known issue. A validator's link that is not behind takes a block whatever the total, since a commit may wait for it. Ending the link with the oldest block was reasoned and dropped: three slow validators that a quorum needs could end each other's links for ever.

**Test.** `Backlog.RefusesLinksThatAreBehindAndThenFollowers`, `PeerTransportTest.RepliesToASlowFollowerAreRefusedOnceTheyFillTheBacklog`. `Backlog.BoundsWhatWaitsForValidatorsToo` is expected to fail.
