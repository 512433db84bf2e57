# A Go replay that was tried again never settled

**Found by** an independent model tester of the clients.

**How it showed.** Its `Settle` said for good that an earlier submission must be settled first.

**Cause.** Only the first try's error, which the caller had dropped, could finish that one.

**Fix.** A replay finishes the submission in its way, as in Python. At first that gave up a refused try of the same numbers, and so spoilt the new one, as a tester of the fix found. The new try now takes its place.

**Test.** The scenario "a replay that is tried again settles", and `test_a_refused_replay_runs_once_the_cause_is_gone`.
