# `submit` goes on after every machine is put back

**Superseded in part** by [ending in doubt without a proof](submit-trusted-uptimes.md), which removed the checks of numbers and uptimes.

**Found by** an independent model tester of the fixes to the clients.

**How it showed.** The machines were put back between two requests of one run. It exited 0, though its first 5,000 payments were gone.

**Cause.** No era begins, and the run checks its history only in a new one.

**Fix.** After it prints a request's lines, the run proves that they and the earlier ones are of one history. After a pause it also compares them with a fresh read, before it sends more. Terms cannot stand in for that proof, since machines that are put back use them again.
A node that denies the link must prove the other history, so that no false one stops a sound run.

**Pruning hid it.** If the nodes that answer have pruned the earlier version, there is no such proof, for a sound run either. At first the run then went on with a note, and exited 0 though its lines were gone.
An independent model tester of the fix suggested a proved read of the client's last number. The run now makes that read, and stops if a number that it saw used is free.

That cannot help whole blocks, nor numbers that another history used again. But putting a machine back ends its process. So the run goes on only if a third of the validators, who share a member with every quorum, say that they have run since the earlier line was read.
Otherwise it ends as `unavailable`. A machine that is put back with its memory reports less time than has passed only if it started shortly before, so there the numbers are the only check. After a new era the run still needs the proof.

At first a run with `--node` asked only that node, so one follower's restart stopped it. CI found that regression, in `test_a_file_of_blocks_goes_on_after_a_pause_that_outlasts_retention`. It now asks the validators, and its own nodes only if no validator answers.
Another independent model tester found that it asked them in turn, so one that hung cost each check the whole `--timeout`. It now asks side by side, at first for only a second.

The Python and Go clients already compare the ledger's last number with their own, and needed no change.

**What is left** is a known issue, which a copy of a validator that had run since before the payments showed on real processes. Its uptime is long enough, so a run of whole blocks exits 0, with only its note that nothing can show whether the ledger went back.
Two fixes were reasoned, and neither was built. Ending every such run in doubt would stop sound ones on each network that prunes. The run could instead note each validator's uptime with every request, and look for the time that a putting back loses.
That asks a third of the validators each time, takes a machine that was merely suspended for one that was put back, and misses any whose clock is moved on when it is restored.

**Cost.** One more read for each request, unless its version directly follows the last. A sound run ends in doubt if it is held up while most validators restart and its versions are pruned.

**Test.** `tests/e2e/test_submit_across_putting_back.py`, of which `test_so_does_one_whose_validator_is_put_back_running` is expected to fail.
