# A conflict in a signed batch did not stop `submit`

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** The lines after it were paid, and its new cover was printed as replayed.

**Cause.** A covered batch is never looked up first, and went in one request with the lines after it.

**Fix.** A batch whose first number is used ends its request.

**Test.** `test_nothing_is_sent_after_a_conflict_in_a_signed_batch`.
