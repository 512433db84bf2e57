# A burst of calls ended a node under a limit on tasks

**Found by.** An independent model tester of the gRPC port, in 0.3.0.

**How it showed.** With `pids.max` at 256, 500 submissions at once left the port silent for 30 s, and then the node aborted.

**Cause.** The pool of call threads expected a failed start to throw, but the runtime waits and tries again. It waited on the
port's only thread, under the lock that finished calls need in order to end.

**Fix.** The pool starts its own threads, and a failure is `overloaded` at once. The node also reads its control group's
limit, keeps up to 128 tasks for its own work, and shares the rest among the kinds of call, so that a burst of one kind
starves nothing else.

**Test.** `test_a_burst_of_calls_under_a_limit_on_tasks_is_refused_in_part` in `tests/e2e/test_unruly_callers.py`, with the
limit set before the start and after it.

**Cost.** Under a limit of fewer than 1,808 tasks, fewer calls run at once.
