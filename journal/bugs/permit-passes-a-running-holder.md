# A permit passed a holder that had not yet seen the stall

**Found by.** An independent model tester of the operator's tools.

**How it showed.** Within three takeover times of the loss of the validators, permits for 10 were given while
a follower answered with 20.

**Cause.** The check was skipped if any one member was serving and not stalled.

**Fix.** It is skipped only if a quorum of validators is. A validator with a permit also asks the followers
that it has heard from for later versions.

**Test.** `test_a_holder_that_has_not_yet_seen_the_stall_is_not_passed_over` in `tests/e2e/test_permits.py`.
