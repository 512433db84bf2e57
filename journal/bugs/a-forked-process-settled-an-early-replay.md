# A forked process settled its parent's early replay

**Found by** an independent model tester of the clients, by reading.

**How it showed.** A Python replay left a gap and was set aside. A forked process called its `settle()`, which ran it, and counted its numbers under the child's new name.

**Cause.** A fork forgets the parent's open submissions, but one that is set aside is on no list, and put itself back on the child's.

**Fix.** A submission knows its process, and only that one takes it up again.

**Test.** `test_a_forked_worker_does_not_settle_its_parents_early_replay`.

**Cost.** None.
