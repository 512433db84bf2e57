# A Go replay that got no turn lost its numbers

**Found by** an independent model tester of the clients.

**How it showed.** A replay's context ended while it waited for its sender. The next `Submit` took its numbers for a like payment. Both were then reported as paid, and one had run.

**Cause.** The sender noted a replay only once it had the turn.

**Fix.** A replay reserves its numbers first. `Submit` is blocked until they are used, or that replay or another with all of them has had a turn. At first any overlap sufficed, which a tester showed to free the rest.

**Test.** `test_a_go_replay_that_gets_no_turn_keeps_its_numbers`.
