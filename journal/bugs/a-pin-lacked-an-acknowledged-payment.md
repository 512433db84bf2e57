# A pin lacked an acknowledged payment

**Found by** an independent model tester of members. The README had called it a limit.

**How it showed.** Three of four data directories were copied, a payment was acknowledged, and all died. With the copies put back and every pin left alone, the ledger used the payment's version again, with no permit.

**Cause.** The pin was written once a second, and no report of a commit waited for it. The model had always written it with each commit, so it checked a stricter rule than the node kept.

**Fix.** A validator reports only as far as a pin that this process has synced. Commits that come during one write share the next.
On a full disk the pin is written in place, since the stores may have room of their own, and free space only as commits go on.

**A second cause, which the model found.** With the moment between a commit and its pin added, the model of copies still lost a payment.
A copy held a commit that was never acknowledged, an older copy used that version again, and the first then passed the pin by its number. So a start now compares the block too.

**Cost.** Each acknowledgement waits for one more file and folder to be synced on a quorum. The stub's pacing allowed for the shorter commit, and two of its simulated tests failed
(26.4 blocks a second where over 27 are asked, and three small blocks under way). Keeping seven blocks under way in place of six broke a third. It now allows for a straggler's pin too, and gathers a small block for up to 28 ms in place of 25. The published figures were measured before this.

Four validators on one AMD EPYC machine of 32 cores and one disk, with a million accounts, 1 GiB and six threads each, ran `tallyfold load` for 10 s at each rate. The builds took turns, and these are all three runs of each, in order.
The later build, c3871d7d, has this release's other fixes too. The one-node job was not run again.

| Offered a second | Figure | 0.4.0 | With the wait for the pin |
|---|---|---|---|
| 1,000 | Median, ms | 16.9; 14.3; 14.5 | 21.1; 18.7; 18.3 |
| | p99 | 25.5; 21.3; 21.5 | 34.0; 30.2; 27.0 |
| 50,000 | Median | 28.6; 22.2; 22.7 | 29.5; 25.3; 28.1 |
| | p99 | 42.8; 34.5; 35.0 | 43.0; 36.2; 41.4 |
| Flat out | Thousands a second | 376; 478; 474 | 397; 462; 441 |
| | Median | 84.7; 66.8; 67.3 | 80.6; 69.0; 72.8 |
| | p99 | 119.6; 95.1; 97.8 | 115.5; 99.9; 101.0 |

**Tests.** `tests/sim/acknowledged_pins_test.cc`, and `kPinBeforeReport` and `kRivalIsBehind` in the model of copies.
