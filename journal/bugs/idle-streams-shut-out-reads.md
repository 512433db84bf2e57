# Under a limit on tasks, idle streams shut out every read

**Found by** an independent model tester of the fixes made after 0.3.0. No release had it.

**How it showed.** With `pids.max` at 256, 39 of 45 subscribers were let in. Then every read, and `GetStatus`, got `overloaded`.

**Cause.** Streams and reads shared one lobby. A limit on tasks made it smaller than the 64 streams that may be open, and an idle
stream never leaves.

**Fix.** Streams have places of their own, which listed callers and strangers share. They get up to half of the threads for calls.

**Test.** `test_idle_streams_under_a_limit_on_tasks_shut_out_no_reads` in `tests/e2e/test_unruly_callers.py`.

**Cost.** Under a limit of fewer than 1,936 tasks, fewer other calls run at once: with 256, half as many as before.
