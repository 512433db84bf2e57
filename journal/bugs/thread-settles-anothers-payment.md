# A thread was given another thread's receipt

**Found by.** An independent model tester of the clients.

**How it showed.** Two threads shared a Python client while the quorum was away, and each called `settle()` on
`UnsettledError`. The one whose payment was never sent got an `ok` receipt, and the one that had paid got `[]`.

**Cause.** A refused new submission raised the same error as one in doubt, and `settle()` gave the one shared
submission to its first caller.

**Fix.** A refused submission ends as `DidNotRun(BlockedError)`. A submission keeps its ending, and its thread
owns it until a call returns that ending. `UnsettledError` and `InDoubt` have their own `settle()`. A thread
with no submission could at first still finish another's, which
[was wrong too](interrupted-thread-gets-anothers-receipt.md).

Letting the next submission settle the earlier one was rejected: a program that retries on any error would then
pay twice.

**Test.** `test_a_thread_is_never_given_another_threads_receipt` in `tests/e2e/test_python_doubts.py`.

**Cost.** A program that caught `UnsettledError` for a blocked submission must catch `BlockedError`.
