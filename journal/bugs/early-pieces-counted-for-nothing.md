# A reply that kept coming timed out

**Found by** the project's own test, which had passed on one machine and failed every time on another, whose kernel gave sockets more room.

**How it showed.** A reply of 16 MiB came at half a MiB a second, four times what a call needs to go on. The call ended with "no answer in time".
A node behind one narrow link could so fail each try to fetch a large version.

**Cause.** A lane that lags is widened to more connections. On a narrow path they drift apart, and pieces come before their turn.
Progress was measured only by pieces that had had their turn: in the timeout that failed, 224 KiB had, and 707 KiB more had come early.

**Fix.** Early pieces count as progress (`BytesBetween` in `src/rpc/links/peer.cc`). A lane holds at most 16 MiB of them, so a trickle still cannot keep a call for ever.

**Wrong guess.** That the test's relay slowed down by sleeping on connections that had closed. The first fetch moved at the same pace as the third.

**Test.** `PeerTransportTest.TwoRepliesThatCrawlAreGivenUpAndTheThirdIsAwaited`, unchanged. It failed 32 runs of 32 without the fix, and passed 32 of 32 with it.

**Cost.** None.
