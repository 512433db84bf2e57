# A quick rerun called a true receipt false

**Found by.** An independent model tester that checked a record of clients' requests.

**How it showed.** A file whose own number was out of order, sent twice within a second, exited as
`unavailable`.

**Cause.** The stub gave the rerun the first run's place, and `submit` refused an `out_of_order` from before its
own read.

**Fix.** It judges `out_of_order` by whether the number before is unused, and not by the record's version. Such
a line is never marked as replayed.

**Test.** `test_a_true_gap_is_reported_by_an_earlier_runs_record` in `tests/e2e/test_client_refusals.py`.
