# A pin that hung went unnoticed

**Found by** an independent model tester of hosts, who froze the pin's volume.

**How it showed.** The pin stayed 200 versions behind for 45 s, with no metric and no line in the log. SIGTERM did not stop the node.

**Cause.** A write counted as failing only once it had returned, and a stop waited for it.

**Fix.** A write counts as failing after 5 s, and the validator [reports nothing that its pin lacks](a-pin-lacked-an-acknowledged-payment.md). The writer outlives the replica, so a stop closes the stores and leaves the write behind.
On a frozen volume the node then exits, but the kernel keeps that one thread, and so the locks, until the thaw. No signal ends it.

**Cost.** While the pins of a third or more fail, nothing is acknowledged.

**Tests.** `Pins.OneThatFailsOrHangsHelpsToAcknowledgeNothing`, `Pins.AWriteThatHangsIsLeftBehind` and `test_a_write_that_hangs_is_reported`.
