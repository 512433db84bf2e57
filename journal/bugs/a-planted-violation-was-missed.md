# The checker missed a planted violation now and then

**Found by** the continuous integration run.

**How it showed.** `TestPlantedViolationsAreCaught` failed once: the check `exactly-once` missed an acknowledged
transaction that was replaced.

**Cause.** The test moves the first receipt of a real record's last submission. About one submission in fifty is a
deliberate conflict, and the checker never tested where a conflict's receipt points. So it had a real gap, which showed
whenever a run happened to end on a conflict.

**Fix.** The checker now demands that a conflict's receipt names the transaction's own record as a `duplicate`. Each
kind of receipt has its own planted violation. Three other plants could have met a reply with no header or no
certificate, and now choose one that has it. Every plant was then tried on many replies of many records, and not only on
the last.

**Test.** `TestPlantedViolationsAreCaught/a_conflict_that_points_at_another_record`.

**Cost.** None.
