# A backup that ended at a change lacked its handover

**Found by** a model-labelled review.

**How it showed.** The runbook says to take a backup after each change. On an idle ledger, from a machine with its own copy of the genesis, that backup held
the change's version and no handover, and reported success. If every disk and pin was then lost, only the retired keys could close the epoch again, and the runbook has them erased.

**Cause.** `backup create` asked for handovers only when a header named validators that it did not know. A change's own header names the old ones.
And a run that found the newest version already saved added nothing, even if it had learnt the handover since.

**Fix.** The command asks the node that gave the fresh read for its epoch, and fails unless it gets the handovers up to that one. A run is done only when some finished backup holds them all.

**Tests.** `test_a_backup_that_ends_at_a_change_holds_its_handover`, and `ChangedValidators.AHandoverThatFollowsTheBackupOfItsVersionIsSavedOnce`.
