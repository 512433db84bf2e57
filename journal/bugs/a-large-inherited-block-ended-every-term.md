# A large inherited block ended every term

**Found by** an independent model tester who checked a record of clients' requests, in 0.3.1 too.

**How it showed.** A stub died after a block of 12 MiB had been voted for. With 25 Mbit/s to the next stub, one copy takes 4 s, but nothing
committed for 20 s. With 16 MiB and 20 Mbit/s both ways at both stubs, nothing had committed after 200 s and 165 terms.

**Cause.** The stub ended its term 2 s after it had asked for the block, although the block was arriving. Each term asked for four more
copies, which shared the link, and a copy that came between terms was dropped.

**Fix.** The transport says whether a message from a member is partway in. While one is, from a holder that it has asked, the stub keeps its
term, and asks another holder only after 5 s, 25 s and so on. What it has asked for and received outlasts the term. The wire is unchanged.

**Test.** `Seconds/NarrowUplinks.ANewStubKeepsItsTermAndAsksForFewCopiesWhileABlockArrives` and `InheritedBlock.*` in the simulation, and
`PeerTransportTest.ABlockCountsAsArrivingUntilItPausesForLongOrHasCome`. The tester's first case now commits after 5 s, in one term, and the second after 47 s.

**Cost.** If the narrow link is the holder's own, the stub waits 5 s before it tries another. It cannot tell a block from a submission until
all has come, so a lost question to a holder that is sending submissions may wait as long. A holder that is slow to begin is not waited for,
so a few copies may still cross at once: 60 MiB at 250 Mbit/s took 7 s, where one copy takes 2.
