# Going back twice revived a payment

**How it showed.** A payment that the Python client had given up ran after a second going back and a replay.

**Cause.** The writes that used up its number were in the history that was given up.

**Fix.** The request names its era. See [the decision](../decisions/proving-that-a-payment-did-not-run.md).

**Test.** `test_what_did_not_run_never_runs_however_often_the_ledger_goes_back`.
