# `members rekey` asked the network whether its node was running

**Found by** independent model testers of the runbooks and of the core.

**How it showed.** While a thief ran a copy that had moved, the command exited as `locked` though the node was stopped. Beside a paused node it went ahead, and that node could not start afterwards.

**Cause.** It called the node, and so followed the retired key's card, and took silence for a stop.

**Fix.** It holds the data directory's lock.

**Test.** `test_a_thief_who_moves_a_leaked_key_does_not_block_its_replacement` and `test_a_paused_validator_is_not_taken_for_a_stopped_one`.

**Cost.** None.
