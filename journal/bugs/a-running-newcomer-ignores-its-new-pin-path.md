# A newcomer that is given keys.pin while it runs keeps its pin elsewhere

**Found by** an independent model tester of recent fixes.

**How it showed.** Its next start finds no pin, so an old data directory can take back a payment.

**Cause.** `members sign` checks the configuration's file, and the process has the path that it started with.

**Fix.** None has been tried. It is a known issue.

**Test.** `test_newcomers_pin.py`, which is expected to fail.
