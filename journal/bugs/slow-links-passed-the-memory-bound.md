# Slow links took a member past its memory bound

**Found by** an independent model tester of the network, in 0.4.0.

**How it shows.** Sixteen slow followers and blocks of 3.9 MiB took a validator of 256 MiB to 278 MiB, in two runs of four. Three slow validators and blocks of 25 MiB took a stub to 283 MiB.

**Cause.** Each lane of each link had its own 16 MiB, and slow links come to hold different blocks. Only messages of over 4 MiB were counted, and on a stub none.

**Fix.** All links share a quarter of the memory. Beyond half of that, a link that is behind takes no block or reply. Beyond three quarters no follower does, and beyond all of it nobody. A link whose last large message took over 2 s counts as behind. The validator then peaked at 182 MiB, in one run on a busy machine.

**Cost.** While slow links fill that quarter, a fast follower has to take turns with them, and so may a commit of a large block. A stub hashes each numbered submission of over 1 MiB once more.

**The stub.** I took its excess for the links' doing too, but with all of them bounded it still reached 273 MiB. It also kept each submission beside the block that held it, to recognise retries, and for 15 s on a slow network. A large one is now kept as a digest. The stub then peaked at 195, 226 and 252 MiB of its 256, on a busy machine, so there is little to spare. Ending the link with the oldest block was reasoned and dropped: three slow validators that a quorum needs could end each other's links for ever.

**Test.** `Backlog.RefusesLinksThatAreBehindAndThenFollowers`, `PeerTransportTest.RepliesToASlowFollowerAreRefusedOnceTheyFillTheBacklog`. `Backlog.BoundsWhatWaitsForValidatorsToo`, and `Originals.ALargeOneThatABlockHoldsIsRecognisedWithoutItsBytes`.
