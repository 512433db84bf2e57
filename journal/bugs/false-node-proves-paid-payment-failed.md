# A false node proved that a paid payment had failed

**Found by.** An independent model tester of the stated limits.

**How it showed.** A node sent a request's last payment alone, then the whole request, and pointed the receipt
at the first, `out_of_order` record. Both clients believed it.

**Cause.** They checked that the record was true, and not that it could be this request's.

**Fix.** `submit` follows each name's last used number through the reply, from a proved read that is no older
than its own receipts, and refuses `out_of_order` for a number that was next. The Python client's requests are
always in order, so it asks for proof that the ledger has gone back.

**Test.** `test_a_payment_that_ran_is_not_reported_by_an_earlier_copys_failure` in
`tests/e2e/test_client_refusals.py`.
