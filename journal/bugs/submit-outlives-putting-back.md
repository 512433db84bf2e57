# `submit` goes on after every machine is put back

**Found by** an independent model tester of the fixes to the clients.

**How it showed.** The machines were put back between two requests of one run. It exited 0, though its first 5,000 payments were gone.

**Cause.** No era begins, and the run checks its history only in a new one.

**Fix.** After it prints a request's lines, the run proves that they and the earlier ones are of one history. After a pause it also compares them with a fresh read, before it sends more. Terms cannot stand in for that proof, since machines that are put back use them again.
A node that denies the link must prove the other history, so that no false one stops a sound run.

If the nodes that answer have pruned the earlier version, there is no proof, for a sound run either. The run then goes on, and a note says what is unproved. After a new era it still stops.

That is a known issue, since such a run exits 0 though its lines may be gone. An independent model tester of the fix noted that for numbered lines, a proved read of the client's last number would often show it. That was not built, and cannot help whole blocks.

**Cost.** One more read for each request, unless its version directly follows the last.

**Test.** `tests/e2e/test_submit_across_putting_back.py`.
