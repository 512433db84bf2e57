# A node that stopped in a catch-up could not be backed up

**Found by** an independent model tester of the operator's tools.

**How it showed.** `backup create --data` exited as `not_ready` for good, though `verify` passed. That is the very node
that the runbook for stranded nodes says to back up.

**Cause.** Its marker has only a later version's certificate, and a restore of an earlier version needs a path to that
certificate.

**Fix.** The path follows from two that the backup has: the earlier header's in the backup's newest version, and that
version's in the certified one. No format changed. Such a version is still no place to go back to.

**Test.** `test_a_node_that_stopped_short_of_a_certificate_can_be_backed_up` in `tests/e2e/test_last_copies.py`, and
`AccumulatorTest.AProofExtendsToAnyLaterTreeByThatOfTheNextLeaf`.
