# A paid batch was reported as never run

**Found by.** An independent model tester of the clients.

**How it showed.** A program sent a recorded batch again while the only validator that listed it was restarting,
and got `DidNotRun(DeniedError)`.

**Cause.** A majority's denial ended the read of the last sequence, and any denial counted as a refusal of the
batch.

**Fix.** A denial is final only from every node. A batch with `first_sequence` is in doubt until its used
numbers have been read and compared.

**Test.** `test_a_batch_that_may_have_run_is_in_doubt_while_it_cannot_be_looked_up` in
`tests/e2e/test_python_doubts.py`.

**Cost.** An identity that may not read gets `UnsettledError` for such a batch.
