# A batch of old values no longer answered

**Found by** an independent model tester of repairs and backups.

**How it showed.** Once old values were checked against the root, 1,000 records that had each been rewritten 28 times
since read 6,600 MB in 30 s, and got no answer.

**Cause.** Each key rebuilt its own bucket and all those beside its path, even if the key before it had just done so.

**Fix.** A batch is sliced in the order of its keys' hashes. One in the last path's bucket is read from there, and the next
path reuses the roots of the last one's buckets.

**Test.** `test_the_old_values_of_a_batch_share_the_reads_that_check_them`.

**Cost.** That batch now takes 5 s, as it did unchecked, but reads 567 MB in place of 39. Reusing paths within one call was tried first,
and gained nothing, since the port reads records of unknown size one or two at a time.
