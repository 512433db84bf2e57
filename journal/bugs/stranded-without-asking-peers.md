# A node was stranded without asking its peers

**Found by** an independent model tester of disks and repair.

**How it showed.** While a vain repair was put off, a file that every peer held was lost under the running node. It
called itself `stranded`, and advised a resync, until the next repair was due.

**Cause.** Between repairs a node only rolls back, which has no peers, and that failure was taken for theirs.

**Fix.** A rollback that meets damage is followed at once by a repair with peers.

**Test.** `test_a_file_that_is_lost_while_a_repair_is_put_off_is_fetched_at_once` in `tests/e2e/test_mending.py`.

**Cost.** None.
