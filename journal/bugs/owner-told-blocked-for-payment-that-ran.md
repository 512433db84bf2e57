# The owner of a payment that ran was told that nothing was sent

**Found by.** An independent tester of the fixes to payments.

**How it showed.** One thread finished another's doubt through its `BlockedError`, and then fell into doubt itself.
The first owner's `settle()` raised `BlockedError`, so a program that sent the payment again paid twice.

**Cause.** Once any thread had been given a submission's ending, `settle()` put a later doubt before it.

**Fix.** `Client.settle()` answers for the thread's own submission until that thread has the ending or submits again.

**Test.** `test_the_owner_gets_its_receipt_while_the_thread_that_finished_it_is_in_doubt` in
`tests/e2e/test_python_doubts.py`.

**Cost.** None.
