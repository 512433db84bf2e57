# An outage counted as a thin link

**Found by** an independent model tester who checked a record of clients' requests. It came with
[the fix for large blocks](a-large-block-unseats-every-stub.md), and was in no release.

**How it showed.** A stub gave way, was cut off for 30 s, and was mended. When the other stub's uplink then became thin, nothing
committed for 38 s to over 70 s beside a standby with a perfect link. With no outage the pause was 12.5 s.

**Cause.** A stub that gave way reports for ten minutes how long its last blocks took to leave. It timed a probe behind them, and
counted the whole wait, whatever held the probe up.

**Fix.** Meanwhile it asks the validators by a message that passes blocks, and the wait counts only within 2 s of a quorum's answer.
A cap on the time was rejected, since two stubs would trade the term over any block that takes longer.

**Test.** `Sites/Handover.AnOutageDoesNotCountAsTheTimeThatAStubsBlocksTook/*` in the simulation.

**Cost.** Two questions a second to each validator, until those blocks have left.
