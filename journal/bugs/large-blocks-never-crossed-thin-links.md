# Large blocks never crossed thin links

**Found by** an independent model tester of the links.

**How it showed.** With links of 50 KB/s, shaped by the kernel, a block of 400 KB had not committed after three minutes. Links ended every few seconds, and the stubs traded the term.

| Cause | Fix |
|---|---|
| A lane that backed up got 16 connections, which lost each other's packets | It is widened only while each carries 64 KiB a second |
| One connection that was unacknowledged for 2 s ended the link, as did a later one's slow handshake. The block began again | The path counts as cut only if no packet comes on any. All waits grow with the round trip |
| A slow proxy takes bytes in rare bursts, which looked like taking nothing | The other end says how many pieces have come |
| A message of over 4 MiB was dropped if no whole piece came for 2 s | It stays while its sender is heard |
| Each repeated request queued another copy | A copy that is still queued is not added again |
| A stub that had given way took echoes that were stuck behind offers for a late link, forgot that it was thin, and got the term back | It weighs its link only once nothing is arriving |
| Ballots that paused as a block began made a stub appeal, which nothing remembered | A stub that gets the term back with nothing certified keeps it for 2 minutes while it has work, and four times as long each time |

**A wrong guess.** I expected the fourth cause alone. A proxy showed little, since it loses no packets. Shaping by the kernel showed the first two at once.

**Results,** one run each with four validators on a busy machine. With 50 KB/s from the stubs, 4.3 MiB was acknowledged after 118 s, where one copy takes 90, and after 312 s behind queues of 3 s. With 50 KB/s both ways on all links, 1 MiB took 85 s.

**What is left.** With both ways that thin and 4.3 MiB, the block commits after some minutes, but the client's tries each end sooner. Every retry must cross again, and is ordered as a duplicate, so the client gets `unavailable`. That is a known issue.
At 10 KB/s both ways no link ended, but 1 MiB was not acknowledged in 700 s, and had not committed at the last change of term.

**An attempt that was not kept.** In a trial build a node looked up each numbered submission of over 256 KiB in its own receipts before it offered it, and answered at once if all of it had run. The expected failure then passed.
Only `ARetryThatComesAfterTheAcknowledgementIsNotOrderedAgain` objected, since it expects a late retry to reach the stub. But it is the stub that checks a request's era and its follower's right to submit.
So, by reading, a node that was cut off while the ledger went back would acknowledge payments that were given up. That is worse than a doubt. A safe form must first ask a quorum, as a fresh read does, and keep later submissions in order meanwhile.

**Cost.** A route that drops only one connection's packets is noticed after 10 s, not 2. A lane is first widened 50 ms later. Rates on long links were not measured again.

**Tests.** `test_a_block_that_is_long_in_crossing_a_thin_link_commits` failed before. `PeerTransportTest.ALargeMessageOutlastsAPauseWhileItsSenderIsHeardAndComesOnce` was written after the fix.
