# `cluster permit` took an unfinished restore for an empty disk

**Found by.** An independent model tester of the operator's tools.

**How it showed.** A restore of version 20 was killed, and a follower held 10. The command gave permits for
10.

**Cause.** An unfinished restore has no commit point.

**Fix.** The version in the restore's record counts as known, and denies any permit below it.

**Test.** `test_an_unfinished_restore_is_not_an_empty_disk` in `tests/e2e/test_permits.py`.
