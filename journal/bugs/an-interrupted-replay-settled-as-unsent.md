# An interrupted replay settled as never sent

**Found by** an independent model tester of the Python client.

**How it showed.** Ctrl-C struck a replay that waited for its turn. `settle()` gave `[]`, though an earlier process had
paid the batch.

**Cause.** A replay was put off as in doubt only when it failed with one of the client's errors.

**Fix.** An interrupt puts it off too.

**Test.** `test_a_replay_that_is_interrupted_before_its_turn_is_in_doubt`.

**Cost.** None.
