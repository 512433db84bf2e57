# Tests of the Python client shared one short timeout

**How it showed.** Tests of doubts and of going back failed now and then on a busy machine.

**Cause.** One timeout of 3 s served the call that had to expire and those that had to succeed.

**Fix.** Clients get the tests' whole patience. The relay moves the client's clock past the deadline as it loses an attempt, so that call expires at an event.

**Test.** `tests/e2e/client_clock.py` serves them all.
