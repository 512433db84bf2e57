# `status()` outlasted the timeout

**Found by** an independent model tester of the clients.

**How it showed.** With a timeout of 2 s, an infinite `attempt_seconds` and a paused node, the Python client's `status()` never returned.

**Cause.** It asks the nodes directly, and gave each the whole of `attempt_seconds`.

**Fix.** It waits for the shorter of the two times. The client's other direct questions all have a finite bound.

**Test.** `test_status_keeps_to_the_timeout`.

**Cost.** None.
