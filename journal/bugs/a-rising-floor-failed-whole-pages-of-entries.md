# A rising floor failed whole pages of entries

**Found by** independent model testers of the API and of the client libraries.

**How it showed.** On a busy node with a window, one in ten fresh calls of `GetEntries` was `pruned`, and `statement --entries` often printed nothing. With a slow node, Python's `entries` gave nothing for far longer than its timeout.

**Cause.** A page was all or nothing, twice over: as the node dated it, and as a client proved each version's time.

**Fix.** The node and both clients keep the part that they have dated. The node and Python also end a page when its time is up.

**Wrong guess.** The engine's walk was blamed too, and was given a retry. Its test passed without that, since pruning waits for a walk under way. `KeyWrites.StayWholeThoughTheFloorRisesWhileTheyAreRead` now shows this.

**Tests.** `test_entries_whose_times_retention_overtakes_are_given_down_to_there` and `test_a_slow_node_gives_entries_before_it_has_dated_them_all`. Only the tester's run under load shows the node's own cut.
