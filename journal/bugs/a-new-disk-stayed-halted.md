# A new disk stayed halted

**Found by** an independent model tester of runbooks.

**How it showed.** After a disk that refused every write was replaced, the node was halted with the old disk's error.

**Cause.** The record had gone to `NAME.halt`, which a start read whatever the data directory held.

**Fix.** A `recurring_fault` there ends once the data directory holds no ledger. Other reasons are not the disk's, and stay.

**Test.** `test_a_new_disk_ends_the_halt_that_the_old_one_could_not_record`.
