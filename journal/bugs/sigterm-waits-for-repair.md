# A stop waited for the whole repair

**Found by** an independent model tester of the stated limits.

**How it showed.** SIGTERM took 53 s during a repair of 2 million writes, with nothing in the log.

**Cause.** Only a repair's calls to peers could be cancelled.

**Fix.** The engine asks `should_stop` at each version that a repair reads or writes, and logs its progress every 5 s.
The marker's note makes the next start go on.

**Test.** `ARepairThatIsStoppedEndsAndTheNextOneFinishes` in `src/engine/repair/repair_limits_test.cc`, and
`test_a_stop_does_not_wait_for_a_repair` in `tests/e2e/test_mending.py`.

**Cost.** None. Rebuilding one shard from its own base and log still runs to its end.
