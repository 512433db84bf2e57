# A failed `create` finished a given-up backup

**Found by** an independent model tester of the operator's tools.

**How it showed.** After two rounds of permits and pruning, `create` said that nothing was backed up. But it had cut an interrupted backup of the
given-up history short, which finishes it, so `restore` then gave those payments as the newest.

**Cause.** Where the source had pruned that backup's version, the answer "unknown" counted as "not given up". The check that refused the
directory ran only after the backup had been finished.

**Fix.** An interrupted backup of another era is taken up only if a header of the source's links to it. Otherwise it is set aside, and only after
the backup before it has passed the same check. One function makes that check here and across a gap.

**Tests.** `test_a_given_up_backup_is_never_finished`, and `test_an_interrupted_backup_that_permits_kept_is_finished` for the other side.

**Cost.** If the nodes have pruned past an interrupted backup from before any permits, it stays unfinished even if nothing was given up. Its files are kept.
