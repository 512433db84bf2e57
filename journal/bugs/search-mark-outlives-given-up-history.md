# A search of a given-up history made a retry run twice

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** A follower that was cut off searched versions 2 to 6 for a whole block. The network went on from 1 without it, and
a retry made the new version 2. After a resync the follower ordered a further retry again.

**Cause.** It remembered how far it had searched, and not in which history.

**Fix.** Whenever its commit point moves other than by a commit, it forgets every search, those under way too.

**Test.** `test_a_search_of_a_given_up_history_does_not_make_a_retry_run_twice` in `tests/e2e/test_repeated_revivals.py`.

**Cost.** A long search begins again after a snapshot or a resync.
