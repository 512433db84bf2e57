# Two renewals at once lost the member's key

**Found by** an independent model tester of the runbooks.

**How it showed.** Both exited 0, and the member could not start.

**Cause.** Both signed one serial and used one name for the next key, and the first to end deleted the other's.

**Fix.** `renew` and `move` hold a lock on the signing key's file. A second command exits as `locked`.

**Test.** `test_a_renewal_beside_another_changes_nothing`.

**Cost.** None.
