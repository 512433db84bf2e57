# A feed fetched one version for ever

**Found by.** An independent model tester of the clients.

**How it showed.** Over 8 Mbit/s, `block()` neither returned a 4 MiB record nor raised.

**Cause.** Each subscription that ran out of time counted as an idle ledger.

**Fix.** If the node's fresh read shows that the version was there all along, the attempt has failed. The next
gets twice the time, and the call ends at its timeout.

**Test.** `test_a_version_that_takes_longer_than_an_attempt_arrives_or_is_an_error` in
`tests/e2e/test_client_refusals.py`.

**Cost.** One part must arrive within about half of `timeout_seconds`.
