# A bad sector in the landmarks halted a node

**Found by** an independent model tester of [landmarks](../decisions/landmarks.md). No release has it.

**How it showed.** With a lasting read or write error on that file, a node that prunes halted as `recurring_fault`.

**Cause.** The first failure was returned as an I/O error, which pruning latches. The rollback then forgot that it had been the first.

**Fix.** Those errors never latch, and a file that fails a second reading is replaced.

**Test.** `Landmarks.AFileThatCannotBeReadIsReplaced` and `Landmarks.TheyNeitherHoldPruningUpNorGoIfTheyCannotBeWritten`.
