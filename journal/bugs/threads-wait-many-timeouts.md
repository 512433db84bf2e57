# Threads waited for many timeouts

**Found by.** An independent model tester of the clients.

**How it showed.** With the nodes down and a timeout of 2 s, the last of 12 threads ended after 26 s.

**Cause.** The wait for the client's lock had no limit, and each request began a new timeout.

**Fix.** A call has one deadline, and threads take turns in order of arrival, so that none starves. A submission
that begins just before the deadline still gets one attempt's time, since it would otherwise end in doubt and
block the others.

**Test.** `test_waiting_for_other_threads_counts_towards_the_timeout` in `tests/e2e/test_python_doubts.py`.

**Cost.** Threads that queue for longer than the timeout get `UnavailableError`, with nothing sent.
