# Two interrupts could stop `pay` for good

**Found by** an independent model tester of rules 2, with an interrupt at each place in turn.

**How it showed.** After two `KeyboardInterrupt`s, every `pay` of that Python client ran out of time with "it got no turn".

**Cause.** The free lanes were a count. An interrupt just after it was lowered, or just before it was raised, lost a lane, along with the other callers' payments in its batch.

**Fix.** Each batch is listed under the call that leads it, and that call frees it however it ends.

**Test.** `test_pay_goes_on_wherever_it_is_interrupted` in `test_payment_ids.py`.
