# Replaying an invalid batch left the Python client in doubt for good

**Found by.** An independent tester of the fixes to payments.

**How it showed.** The client had used up the numbers of a batch that the nodes called invalid. After a restart,
its replay stayed in doubt, and blocked every later payment.

**Cause.** Used numbers were compared by sending the batch, which the nodes refused each time. The same happened
to an invalid request in doubt if another sender took one of its numbers.

**Fix.** One function compares used numbers. It halves a request that is called invalid, and compares a single
invalid transaction with the proved one that used its number.

**Test.** `test_replaying_a_batch_that_is_called_invalid_says_what_ran` and
`test_an_invalid_request_in_doubt_ends_when_its_number_was_taken` in `tests/e2e/test_python_doubts.py`.

**Cost.** Such a replay takes more requests.
