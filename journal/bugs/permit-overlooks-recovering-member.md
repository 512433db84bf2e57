# A permit took a recovering member for an empty one

**Found by.** An independent model tester of agreement.

**How it showed.** A follower on another host held version 3 and was still loading its tree. Both commands
gave a permit for 1.

**Cause.** A status with no version counted as holding nothing.

**Fix.** A node holds nothing only if its storage is open and says so. Otherwise the command names it and
exits as `unavailable`.

**Test.** `test_a_member_on_another_host_must_say_what_it_holds` in `tests/e2e/test_permits.py`.
