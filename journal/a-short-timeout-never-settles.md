# A client with a short timeout never settled

**Found by** an independent model tester with a fuzzer of the clients.

**How it showed.** In two of five runs, after a flapping link and a change of stub, payers with timeouts of 3 s or less
stayed in doubt for over 80 s while the ledger committed. Nothing ran twice or was lost.

**Cause.** A node that cannot tell whose request ran asks its peers for two takeovers, anew at every retry, whatever the
call's deadline. Why no node knew those origins was not established.

**Fix.** None was tried, and it is a known issue. A numbered request could be answered as of unknown origin before its
deadline.

**Test.** `test_a_retry_whose_origin_nobody_knows_is_answered_within_a_short_deadline`, which is expected to fail. It
makes the origin unknown by a restore.

**Cost.** None.
