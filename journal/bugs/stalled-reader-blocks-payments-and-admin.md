# One stalled reader shut out submitters and the operator

**Found by.** An independent model tester of the gRPC port, in 0.3.0.

**How it showed.** A certificate that could only read asked for the status 1,200 times and never opened its window. Every
other listed call got `overloaded` until it left.

**Cause.** All listed calls shared one count of places, each held until its reply had left. Only reads and streams were ever
evicted.

**Fix.** Each right has its own places (`src/rpc/calls/lobby.h`). Every finished call's reply has a due time, and an overdue
one is cancelled when a place is needed. The bytes of untaken replies to `Submit` and `GetStatus`, which nothing counted, are
bounded in the same way.

**Test.** `test_a_reader_that_takes_no_replies_shuts_nobody_out` in `tests/e2e/test_unruly_callers.py`.

**Cost.** At most 128 calls of `Admin` run at once, where it was 1,200.
