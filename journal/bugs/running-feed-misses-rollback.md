# A running feed reported a rollback as unavailable

**Found by.** An independent model tester that checked a record of clients' requests.

**How it showed.** The ledger went back while a `blocks()` generator was ahead of it, and it raised
`UnavailableError`.

**Cause.** After its first version a stream took every `not_yet_committed` for a node that was behind.

**Fix.** A running stream judges that answer as a resumed one does.

**Test.** `test_a_running_feed_reports_a_ledger_that_is_now_shorter` in `tests/e2e/test_client_refusals.py`.
