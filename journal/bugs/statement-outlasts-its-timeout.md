# A Python statement outlasted its timeout

**Found by.** An independent model tester of the clients, by reading.

**How it showed.** At a slow node, the first entry of a statement came only after many times `timeout_seconds`.

**Cause.** A page takes dozens of requests to prove, and each had a whole attempt's time.

**Fix.** A page's proofs stop at the timeout, and the entries that are proved by then are given. Limiting the page to
one attempt's time was rejected, since a long link could then never finish one.

**Test.** `test_a_slow_statement_gives_what_it_has_proved_by_its_timeout` in `tests/e2e/test_client_refusals.py`.
