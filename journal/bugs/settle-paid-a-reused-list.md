# `settle` paid whatever the caller's list held by then

**Found by** an independent model tester of rules 2.

**How it showed.** Python's `pay` of 1 ended in doubt. The caller reused its list of steps for a payment of 99, and the first error's `settle()` paid 99 under the first id.

**Cause.** The payment kept the caller's list, and encoded it anew for each attempt.

**Fix.** `pay` copies its steps and cosigners at the call, as Go does.

**Test.** `test_settle_pays_the_steps_as_they_were_at_the_call` in `test_payment_ids.py`.
