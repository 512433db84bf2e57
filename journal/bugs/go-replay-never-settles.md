# A Go replay that was tried again never settled

**Found by** an independent model tester of the clients.

**How it showed.** Its `Settle` said for good that an earlier submission must be settled first.

**Cause.** Only the first try's error, which the caller had dropped, could finish that one.

**Fix.** A replay finishes the submission in its way, as in Python.

**Test.** The scenario "a replay that is tried again settles".
