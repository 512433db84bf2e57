# `status` called serving members `down`

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a network of several operators, `status --cluster` showed every member that did not list the caller as `down`.
That looks like a lost quorum.

**Cause.** The survey of members dropped the error of a failed call, so a refusal counted as silence.

**Fix.** Such a member is shown as `denied`, or `overloaded`, with its reason.

**Test.** `test_a_member_that_denies_the_caller_is_not_called_down`.

**Cost.** Scripts may meet two more states.
