# A test's relay stalled every connection behind one

**Found by** the project's CI, on a busy machine: `PeerTransportTest.TwoRepliesThatCrawlAreGivenUpAndTheThirdIsAwaited` failed once. With ten runs to a core, 2 of 360 did.

**Cause.** The test's relay was wrong. It has one thread, and sent with a call that blocks. A lane that holds 2 MiB of early pieces leaves the
connections that are ahead unread, as it should. The relay then blocked on one of those, for 2.9 s in both failures, and never passed on the piece
that was missing. It also kept closed connections, each of which took a pause from the live ones, and so halved the stated rate in 3 runs.

**Replacement.** The relay never waits for one connection, and passes a close on. No limit, pause, size or assertion of any test has changed.
All 360 runs then passed, and none moved less than 736 KiB in a timeout.

**Wrong guess.** That the lane had deadlocked, since the reply stood still with just over 2 MiB held. Timing the relay's own calls showed otherwise.

**Cost.** None: the program did not change.
