# After Ctrl-C, a thread was given another thread's receipt

**Found by.** An independent tester of the fixes to payments.

**How it showed.** The main thread's payment waited behind a worker's, which then fell into doubt. After Ctrl-C,
the main thread's `settle()` returned the worker's `ok` receipt, though its own payment was never sent.

**Cause.** A thread with no submission on record could finish another's, and nothing was recorded until its turn.

**Fix.** `Client.settle()` never finishes another thread's submission. Only an error or an `InDoubt` does, and it
says which. `submit` also notes first that it was called, so an interrupt before the turn gives `[]`, and not the
receipts of the thread's earlier doubt. If that doubt is still to be settled, it gives `BlockedError` once.

The note alone was rejected as a fix: an interrupt can come before the first line of `submit`.

**Test.** `test_no_interrupt_gives_a_thread_the_receipt_of_anothers_doubt` and
`test_an_interrupted_payment_is_not_given_the_receipt_of_the_one_before` in `tests/e2e/test_python_doubts.py`.

**Cost.** A program that called `Client.settle()` from another thread got `BlockedError`, which
[was wrong too](settle-from-a-pool-says-nothing-was-sent.md).
