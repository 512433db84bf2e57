# `submit` disowned its own payment across going back

**Found by** an independent model tester of given-up histories.

**How it showed.** A run was waiting when the network was lost, and paid once an older backup was restored. It printed `"replayed":true`,
said that nobody was paid now, and advised a new `--client`.

**Cause.** It took any receipt at or below the version at which it began for an earlier run's.

**Fix.** It sends only numbers that were proved unused, so only a receipt's origin can make one a replay.

**Test.** `test_a_run_of_submit_that_outlives_going_back_owns_its_payment`.
