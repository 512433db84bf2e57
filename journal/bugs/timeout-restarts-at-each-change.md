# A command's timeout began again at each change of validators

**Found by** an independent model tester of the clients.

**How it showed.** `submit --timeout 10s` was still at one line after 45 s, while keys kept being replaced.

**Cause.** Each epoch's tour of the nodes had a deadline of its own.

**Fix.** They share one. Validators that are learnt of only as it passes get one attempt.

**Test.** `test_a_change_of_validators_does_not_restart_a_timeout`.
