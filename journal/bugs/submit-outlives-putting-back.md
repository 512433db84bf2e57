# `submit` goes on after every machine is put back

**Found by** an independent model tester of the fixes to the clients.

**How it showed.** The machines were put back between two requests of one run. It exited 0, though its first 5,000 payments were gone.

**Cause.** No era begins, and the run checks its history only in a new one.

**Fix.** None yet. Each reply would need a proof that the last one's header leads to it, with a rule for when that header is pruned.

**Test.** `test_a_run_stops_if_putting_back_gives_up_its_lines` is expected to fail.
