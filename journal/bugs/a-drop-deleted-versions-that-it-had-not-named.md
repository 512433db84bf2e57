# A drop deleted versions that its question had not named

**Found by** an independent model tester of the operator's tools, in 0.4.0 too.

**How it showed.** `history drop --last-copy` asked about versions 0 to 10. Before the answer the node was cut off, took a snapshot and set versions 406 to 610 aside. The drop deleted those too, and they were the only copy.

**Cause.** The question came from a dry run, and the drop was a second request that knew nothing of it.

**Fix.** The second request carries the dry run's description, and the node deletes nothing unless that still describes what would go. A drop beside an unfinished restore makes the same check. `--yes` asks no question, and agrees to whatever is there.

**Test.** `tests/e2e/test_confirmed_drops.py`, which failed without the fix.

**Cost.** A drop exits as `mismatch`, and must be run again, if the node fills in more history between the question and the answer.
