# A late retry could pay twice

**Found by** an independent model tester of rules 2, by reading.

**How it showed.** `pay` promised that a retry is safe within 90 days, or Go's `KeepFor`, and kept the id for just that long. A retry that began in time and waited through an outage
could run after anyone had forgotten the id. Its own `keep_until` was later, so it had not expired, and it paid again. With a `KeepFor` of a minute, a failover would do.

**Fix.** Both clients keep the id for a day more than they promise, and a call in Go lasts 12 hours at most. A caller that chooses `keep_until` in Python must give the same one each time.

**Test.** `test_an_id_outlasts_a_retry_that_begins_on_the_last_day` in `test_payment_ids.py`.
