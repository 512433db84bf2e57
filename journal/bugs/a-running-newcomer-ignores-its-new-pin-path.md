# A newcomer that is given keys.pin while it runs keeps its pin elsewhere

**Found by** an independent model tester of recent fixes.

**How it showed.** Its next start finds no pin, so an old data directory can take back a payment.

**Cause.** `members sign` checks the configuration's file, and the process has the path that it started with.

**Fix.** Signing has the running process reload its files, and that refuses a newcomer's card if `keys.pin` has changed since the start. The operator is told to restart it.

A validator that is given `keys.pin` while it runs had the same gap, and so has a newcomer that the command cannot reach. So a start carries over a pin that lies beside the key, if it is later than the one at `keys.pin`, or is damaged and the only one.
Unlike [an earlier move](a-linked-key-lost-its-pin.md), this goes only to a place that the operator named, and never lowers a pin.

**A failed attempt.** Refusing such a start broke an existing test, which sets `keys.pin` as the manual allows.

**Tests.** `test_newcomers_pin.py` and `test_no_start_leaves_a_later_pin_beside_the_key`.
