# A Go sender could be blocked for good

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** A refused cover never settled, and neither did a replay whose receipts were pruned.

**Cause.** The empty writes that give a submission up had the same kind of cover. A doubt blocked its sender even once its numbers were proved used.

**Fix.** A repeated key is refused before anything is sent, and empty writes go again with no cover. A pruned replay blocks nothing, in Python too. It later got [an ending](a-pruned-replay-never-ended.md).

**Test.** `test_blocked_senders.py`.
