# A Python client that outlives going back distrusts the nodes (open)

**Found by.** An independent tester of the fixes to payments.

**How it showed.** After `restore --go-back`, a living client's payments ended with `VerificationError` or in
doubt, not with `SequenceError`, while the ledger was below the client's last version. No payment was wrong.

**Cause.** The client refuses a fresh read from before a version that it was told of.

**Not fixed.** Dropping that check would let one node replay an old proof, and so make the client disown a payment
that can still run. A fix needs the word of a quorum that the ledger went back.

**Test.** `test_a_client_is_told_of_going_back_while_the_ledger_is_below_its_version` in
`tests/e2e/test_python_doubts.py`, which is expected to fail.
