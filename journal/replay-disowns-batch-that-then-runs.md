# A replay was told that a batch would never run, and then it ran

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** A program sent a recorded batch to a node that was cut off, and was killed. Another payment took the batch's first
number. The replay got `DidNotRun`, and when the link returned the rest of the batch was paid.

**Cause.** After a conflict the Python client used up the remaining numbers only if this process had an attempt in doubt.

**Fix.** A replay in conflict always uses them up, and reports whatever ran before it could.

**Test.** `test_a_replay_in_conflict_knows_the_fate_of_an_earlier_attempt`.

**Cost.** A batch that is replayed under the wrong numbers uses up those that were free.

**Still open in `submit --client`.** A rerun that finds the name used for other transactions sends nothing, though an earlier run's
request may be on its way. Nothing tells that from a name that was given by mistake, where using up numbers would wreck the
rerun of the name's own file. Its message now says so, and `test_nothing_of_a_file_runs_after_its_rerun_was_refused` is expected to fail.
