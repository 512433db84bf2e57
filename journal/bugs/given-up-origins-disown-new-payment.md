# A new payment was said to have run before, after going back

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** A validator kept its vote log while the others went back. A new payment that the client then sent to
several nodes ran, and was reported as another request's.

**Cause.** That log still said which requests had made the given-up versions, and the earliest term's word counted.

**Fix.** What the [fence](../decisions/fences.md) voids counts as never certified when a transaction is traced to its request.

**Test.** `Origins.AHistoryThatWasGivenUpHasNoSay`.
