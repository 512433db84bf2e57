# A short timeout never reached a second node

**Found by.** An independent model tester of the clients.

**How it showed.** With one validator paused and `--timeout 5s`, every read exited as `unavailable`.

**Cause.** The first attempt had the whole timeout.

**Fix.** The commands send a late read to a second node, as they did a submission. The Python client gives an
attempt at most a third of its timeout.

**Test.** `test_a_short_timeout_leaves_time_for_a_second_node` in `tests/e2e/test_client_refusals.py`.

**Cost.** A slow read may be served by up to four nodes.
