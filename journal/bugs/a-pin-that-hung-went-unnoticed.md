# A pin that hung went unnoticed

**Found by** an independent model tester of hosts, who froze the pin's volume.

**How it showed.** The pin stayed 200 versions behind for 45 s, with no metric and no line in the log. SIGTERM did not stop the node.

**Cause.** A write counted as failing only once it had returned, and a stop waited for it.

**Fix.** A write counts as failing after 5 s, and the validator [reports nothing that its pin lacks](a-pin-lacked-an-acknowledged-payment.md). The writer outlives the replica, so a stop closes the stores and leaves the write behind.
On a frozen volume the node then exits, and the kernel keeps that one thread until the thaw, which no program can prevent. A run on frozen ext4 showed that it holds no port and nothing in the data directory.

**A second cause.** An independent model tester guessed that saving the members' cards, on the same volume, would hang too. After a `renew` on frozen ext4, the reload never ended and SIGTERM stopped nothing.
That write is now waited for only once, for 5 s, and is tried again when the volume answers.

**Cost.** While the pins of a third or more fail, nothing is acknowledged.

**Tests.** `Pins.OneThatFailsOrHangsHelpsToAcknowledgeNothing`, `Pins.AWriteThatHangsIsLeftBehind` and the one after it, and two in `test_pin_places.py`. No test freezes a volume, so the cards' own hang was checked by hand.
