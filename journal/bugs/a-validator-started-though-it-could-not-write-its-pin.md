# A validator started though it could not write its pin

**Found by** an independent model tester of hosts.

**How it showed.** With the pin's volume full, `config check` said "good", and the validator committed with no pin.

**Cause.** The check asked only for the folder's permissions.

**Fix.** It writes and syncs a trial file. A full volume is excused only if it is the data's too, since a node must start in order to free that. It then [acknowledges nothing without a pin](a-pin-lacked-an-acknowledged-payment.md).

**Test.** `test_a_folder_that_allows_writes_and_takes_none_is_refused`.
