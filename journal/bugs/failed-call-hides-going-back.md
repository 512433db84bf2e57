# One failed call hid from a client that the ledger went back

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** A Python client tried a payment during the outage that going back needs. Its next payment raised nothing, and took
the number of one that had been given up.

**Cause.** The client forgot its next number after any failure, and after any replay. That also hid another sender under its name.

**Fix.** It keeps the number unless the failure may have used it, and remembers the highest number that it has a receipt for. A default
name is now replaced wherever going back is noticed, and not only after a doubt.

**Failed attempt.** Replacing every default name made a replay run again under the new one, as an independent model tester showed. A client
whose caller has chosen numbers keeps its name, and one that has left a name refuses them.

**Tests.** `test_a_replay_never_runs_again_under_a_new_default_name`, `test_a_failed_call_does_not_hide_going_back` and `test_a_failed_call_does_not_hide_another_sender`.
