# Going back twice revives a payment that did not run

**Found by** an independent model tester of the clients. It is open.

**How it showed.** The Python client gave up an attempt after going back, and said that it did not run. The ledger went back again, the old name's
lost payment was replayed, and the attempt, which a proxy still held, ran.

**Cause.** Only the empty writes under its numbers keep the attempt from running, and going back gives them up like any other version.

**Why it is not fixed.** All that a client can leave on the ledger is lost in the same way. A fix needs requests that name the era they were made in, and
nodes that refuse those of an earlier one, which changes the protocol.

**Test.** `test_what_did_not_run_never_runs_after_a_second_going_back`, which is expected to fail.
