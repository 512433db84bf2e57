# A retired validator that still ran misled its clients

**Found by** a model-labelled review, before any release had it.

**How it showed.** It called versions that the ledger had long committed `not_yet_committed`, and held each fresh read until the deadline, which cost a client 4.7 s.
Its `status` blamed the network, and a submission's refusal blamed the followers file.

**Cause.** It behaved as a follower that had been cut off, though it knew better.

**Fix.** It refuses both reads at once as `unavailable`, and every message says that it has retired. It still serves the versions that it holds.

**Test.** `test_operators_replace_a_leaked_key_and_the_thief_is_shut_out`.
