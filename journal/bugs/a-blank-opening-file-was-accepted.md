# A blank opening file was accepted

**Found by** an independent model tester of the operator's tools.

**How it showed.** A failed export that was saved as one line feed, or as a byte order mark, opened an empty ledger.

**Cause.** The guard counted bytes.

**Fix.** It looks for a line of state.

**Test.** `test_a_mistake_is_named_before_anything_is_built`.
