# A replay was told that a batch would never run, and then it ran

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** A program sent a recorded batch to a node that was cut off, and was killed. Another payment took the batch's first
number. The replay got `DidNotRun`, and when the link returned the rest of the batch was paid.

**Cause.** After a conflict the Python client used up the remaining numbers only if this process had an attempt in doubt.

**Fix.** A replay in conflict always uses them up, and reports whatever ran before it could.

**Test.** `test_a_replay_in_conflict_knows_the_fate_of_an_earlier_attempt`.

**Cost.** A batch that is replayed under the wrong numbers uses up those that were free.

**The same in `submit --client`.** A rerun that found the name used for other transactions exited as `mismatch`, though an earlier run's
request could still pay the rest. It now stays in doubt, as `unsettled`, while any of the file's numbers is free, and so does a run that
meets a conflict partway. Using the numbers up lost: nothing tells this from a name that was given by mistake, where it would
wreck the rerun of the name's own file, and a reused name must send nothing. The tests are
`test_a_file_in_conflict_is_in_doubt_while_an_earlier_run_can_pay_it` and the one after it.

The cost is that a longer file under a used name gets [an exit code of its own](a-conflict-asked-for-retries-for-ever.md).
A conflict of a line's own number still exits as `mismatch`: the later lines keep their numbers, so sending them again pays nobody twice.
