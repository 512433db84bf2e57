# One stalled stranger took reflection and version 0's header from everyone

**Found by.** An independent model tester of the gRPC port, in 0.3.0.

**How it showed.** One connection with no certificate and a window of 0 left 43 calls untaken. The manual's grpcurl example
then failed for a listed client, and no other stranger could check a genesis file.

**Cause.** Both calls had one allowance for all callers, held until the reply had left, and with no eviction.

**Fix.** Reflection's descriptions are encoded once and sent from there, so an untaken answer costs little, and its bound is
now one connection's own. A stranger's read of version 0 counts only while it is built. Its reply then waits like any other,
and is cancelled once it is overdue and in the way.

**Test.** `test_a_stranger_that_takes_no_replies_shuts_nobody_out` in `tests/e2e/test_unruly_callers.py`.

**Cost.** A client that has 32 answers of reflection untaken on one connection gets `overloaded` for the next question.
