# An honest node's statement was called corrupt

**Found by** an independent model tester of the clients and the port.

**How it showed.** A record was put and deleted in turn on a node with a window of 40 versions. One `statement` in nine exited as `corrupt`,
and one `record_history` in five raised `VerificationError`.

**Cause.** The page listed a true delete at V, and retention took V − 1 before the client had read it. The check took "pruned" for "did not differ".
The check that nothing changed had the mirror fault, for the delete of a record that was absent anyway.

**Fix.** Whether a delete changed anything shows only in the version before it. If that is pruned, both checks now say so, and the statement ends
as `pruned` with what it has proved. The tester's case then gave `pruned` in all 454 reads.

**Test.** `test_a_statement_that_retention_overtakes_at_a_delete_is_pruned`, for both checks in both clients.

**Cost.** None.
