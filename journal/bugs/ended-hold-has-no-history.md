# An ended hold seems to have no history

**Found by** a model-labelled check of clients' records under faults, before any release had it.

**How it shows.** On a node that had pruned a hold's end, `GetStatement` gave no changes and called that list whole. The command's proofs caught it, but a plain gRPC caller believed it.

**Cause.** The node took any absent key but a record for one that never existed. Holds are deleted too, and only the command's copy of that rule had learned it.

**Fix.** Both now ask `CanBeDeleted`.

**Test.** `test_a_hold_that_ended_below_the_floor_has_no_whole_statement`.
