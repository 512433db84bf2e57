# Version 0's header showed anyone the newest one

**Found by.** An independent model tester of the gRPC port, in 0.3.0.

**How it showed.** `GetHeader` for version 0, which needs no certificate, carried the newest version's roots and the count of
all transactions.

**Cause.** Every header was sent with the newest certificate, which holds its own header.

**Fix.** A caller that may not read gets the header alone, which is all that the check of a genesis file uses. A refusal
gives it only the code, since the words would name the floor.

**Test.** `test_a_stranger_sees_version_0_and_nothing_newer` in `tests/e2e/test_unruly_callers.py`.

**Cost.** None.
