# An unproved version 0 emptied statements and receipts

**Found by** an independent model tester of the clients.

**How it showed.** A node that answered "version 0", with no proof, made `statement` print nothing and `receipt` exit as `not_found`.

**Cause.** A shortcut that spares `submit` the hashing of the opening state applied to every command, even after a handover.

**Fix.** Only `submit` takes it, only before any handover, and never for a refusal.

**Test.** `test_version_zero_is_not_taken_without_proof`.
