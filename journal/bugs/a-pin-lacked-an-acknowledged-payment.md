# A pin lacked an acknowledged payment

**Found by** an independent model tester of members. The README had called it a limit.

**How it showed.** Three of four data directories were copied, a payment was acknowledged, and all died. With the copies put back and every pin left alone, the ledger used the payment's version again, with no permit.

**Cause.** The pin was written once a second, and no report of a commit waited for it. The model had always written it with each commit, so it checked a stricter rule than the node kept.

**Fix.** A validator reports only as far as a pin that this process has synced. Commits that come during one write share the next.
On a full disk the pin is written in place, since the stores may have room of their own, and free space only as commits go on.

**A second cause, which the model found.** With the moment between a commit and its pin added, the model of copies still lost a payment.
A copy held a commit that was never acknowledged, an older copy used that version again, and the first then passed the pin by its number. So a start now compares the block too.

**Cost.** Each acknowledgement waits for one more file and folder to be synced on a quorum. The stub's pacing allowed for the shorter commit, and two of its simulated tests failed
(26.4 blocks a second where over 27 are asked, and three small blocks under way). Keeping seven blocks under way in place of six broke a third. It now allows for a straggler's pin too, and gathers a small block for up to 28 ms in place of 25. The published latencies were measured before this.

**Tests.** `tests/sim/acknowledged_pins_test.cc`, and `kPinBeforeReport` and `kRivalIsBehind` in the model of copies.
