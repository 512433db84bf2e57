# Landmarks let pruning fall behind

**Found by** CI. No release has it.

**How it showed.** With reads of 1 ms, a node's floor stood at 25 of 600 versions.

**Cause.** Each [landmark](../decisions/landmarks.md) searched two logs several times, which took longer than its commit had.

**Fix.** Consecutive landmarks come from one scan of the accumulator's log.

**Test.** `Lookups.AReceiptInsideTheWindowIsFoundWhileTheFloorRises`.
