# The Python client let foreign errors out

**Found by** an independent model tester of edge cases.

**How it showed.** A key in a folder that could not be entered raised `OSError`, and a number as the genesis's ledger id `AttributeError`. Wrong types raised
`TypeError`, and `blocks(after=1)` began at version 1. With infinite timeouts a call never ended, and a NaN was taken. An expired node's error gave no date.

**Cause.** Those arguments were not checked. gRPC takes a deadline that overflows for one that has passed, and TLS names no date.

**Fix.** They are checked where they enter, and raise `InvalidError`. A timeout is cut to three years. A failed connection is explained by the
dates in the node's own certificate, as the commands do.

The tester also found that `blocks(first)` does not wait for a start beyond the next version. That is how a reader learns that the ledger has gone back,
so the manual now says it.

**Test.** `test_python_arguments.py`, and `test_an_expired_member_is_named_at_both_ends`.

**Cost.** The client needs `cryptography` 42.
