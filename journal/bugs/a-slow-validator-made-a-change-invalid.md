# A slow validator made a sound change invalid

**Found by** an independent model reviewer of changed tests, who saw three tests run the command again on any error that named validators.

**How it showed.** `members submit` exited as `invalid` after about a second, whatever its `--timeout`, if a validator that the change needed was paused or still healing.

**Cause.** The stub waits only one takeover time for its muster, and the command took that refusal as final.

**Fix.** Every refusal whose cause may pass begins with `kUnreadyForChange`. The command prints it and sends the change again until its timeout. A refused change is not ordered, so sending it again is safe. The tests' own retry is gone.

**A hole in it,** which the project's own notes listed: if the stub changed meanwhile, the next refusal came as a doubt, and the command stopped waiting. It now waits whatever the code, and once an attempt has been in doubt it never reports a plain refusal.

**Test.** `test_a_change_waits_for_a_validator_that_is_paused` in `tests/e2e/test_members.py`, whose two cases each failed without their fix.

**Cost.** A change that can never be taken exits only after the timeout, 15 s by default. Its reason is printed after the first second.
