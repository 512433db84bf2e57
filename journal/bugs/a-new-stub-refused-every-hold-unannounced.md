# A new stub refused every hold, and its status had not said so

**Found by** a model tester of [the rule for orphan holds](../decisions/orphan-holds.md), before any release had it.

**How it showed.** A standby had the genesis, but not its opening file, as the runbook for replacing a stub left it. Its status was clean. Once it took over, no hold could be placed or ended, so one could expire before its payee posted it.

**Cause.** The stub no longer asks the validators about holds, and only a warning in its log said that it could not tell.

**Fix.** Its `status` gives that as its reason, which the runbook checks before the old stub is stopped.

**Test.** `test_a_standby_that_would_refuse_every_hold_says_so_in_its_status`.
