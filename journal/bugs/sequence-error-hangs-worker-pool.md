# A `SequenceError` hung a pool of workers

**Found by.** An independent model tester of the clients.

**How it showed.** `multiprocessing.Pool` never returned when a worker raised it.

**Cause.** The error could not be unpickled.

**Fix.** It is pickled with its receipts. The errors and the ending that can settle a submission are pickled
without that power.

**Test.** `test_errors_and_endings_pass_between_processes` in `tests/e2e/test_python_doubts.py`.
