# A statement of recent changes was answered only `pruned`

**Found by.** An independent model tester that checked a record of clients' requests.

**How it showed.** On a busy ledger that prunes, about one statement in 50 gave no line for a payment made a
moment before.

**Cause.** The last page is proved down to the floor. If the floor rose meanwhile, the whole page was dropped.

**Fix.** Both clients keep the part of the page that they have proved, and go on from there.

**Test.** `test_a_statement_keeps_what_it_proved_before_retention_overtook_it` in
`tests/e2e/test_client_refusals.py`.
