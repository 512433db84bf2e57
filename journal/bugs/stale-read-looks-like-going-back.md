# A false node kept a Python payment in doubt

**Found by** an independent model tester of the clients.

**How it showed.** Each `settle()` said that the ledger had gone back, though the payment had run.

**Cause.** The read that explains `unsigned` could be older than the one that the payment was numbered by.

**Fix.** No read of a name may go behind an earlier one, unless a quorum gives that version as the newest.

**Test.** `test_an_old_version_does_not_pass_for_going_back`.
