# A pool's thread was told that nothing was sent

**Found by** an independent model tester of the Python client.

**How it showed.** On one thread, a `submit` had once failed because the caller's generator raised. Later
`client.settle()` landed on that thread for another thread's doubt, and gave `[]` for a payment that had run.

**Cause.** The thread stayed marked as interrupted before sending.

**Fix.** An exception from the caller's own operations clears that mark.

**Test.** `test_a_thread_whose_generator_once_failed_still_settles_a_doubt`.

**Cost.** None.
