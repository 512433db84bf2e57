# A forked worker hung on its parent's locks

**Found by.** An independent model tester of the clients.

**How it showed.** Four in ten workers hung when forked while other threads were reading through the same
client.

**Cause.** The child kept the parent's gRPC channels and one lock, which a thread that it did not inherit was
holding.

**Fix.** Channels are made on first use in each process, and every lock is renewed after a fork.

**Test.** `test_a_forked_worker_waits_for_no_lock_of_its_parents` in `tests/e2e/test_python_doubts.py`.
