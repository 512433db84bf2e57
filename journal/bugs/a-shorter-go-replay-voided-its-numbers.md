# A Go replay that was corrected to a shorter one voided its numbers

**Found by** an independent model tester of the clients.

**How it showed.** A refused batch, sent again without its bad operation, ended as `ErrConflict`.

**Cause.** [The earlier fix](go-replay-never-settles.md) gave the refused try up, with empty writes, unless the new one had all of its numbers.

**Fix.** Only a replay of later numbers gives it up. Until it is corrected or settled, it still blocks `Submit`.

**Test.** `test_a_refused_replay_may_be_corrected_to_a_shorter_one`.
