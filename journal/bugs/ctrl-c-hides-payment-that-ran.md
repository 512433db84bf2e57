# An interrupt hid a payment that ran

**Found by.** An independent model tester of the clients.

**How it showed.** After a `KeyboardInterrupt` in the last moments of `submit`, `settle()` returned `[]` though
2,000 payments had run.

**Cause.** The submission was forgotten before its receipts were returned.

**Fix.** The thread owns the submission until the last statement before the return, after which Python looks for
no signal. Every earlier step can be repeated. Keeping the last ending until the next submission was rejected:
an interrupt at the start of that one would then be given the earlier receipts.

**Test.** `test_settle_tells_the_truth_wherever_a_submission_is_interrupted` in
`tests/e2e/test_python_doubts.py`, which interrupts at every place in turn.
