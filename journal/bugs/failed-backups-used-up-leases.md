# Failed backups used up a node's leases

**Found by** independent model testers of the core and of the operator's tools. No release had it.

**How it showed.** Sixteen runs of `backup create` into new directories failed on a full volume, or were stopped by a signal. A good backup then
exited as `overloaded`, and an empty peer stayed `syncing`, until the leases lapsed.

**Cause.** Since each directory became a holder of its own, nothing bounded what commands hold together.

**Fix.** When all leases are taken, the one that only commands hold, and that they used least lately, makes way. Commands keep two versions whatever
members ask for, so members get at least as many as in 0.3.1. A failed run that leaves nothing to resume also releases its leases.

**Also.** A lease was not released at a node that had since refused an older version as pruned, which held its floor for 5 minutes. It is now.

**Tests.** `Leases.ThoseThatCommandsLeaveBehindLockNobodyOut`, `Leases.OneIsReleasedAtASourceThatHasSinceLackedAnotherVersion`, and the count of
leases in `BackupHistory.AnotherOneIsRefusedWhereItBeginsJustAfterTheLastBackup`.

**Cost.** On a node whose leases are all taken, an interrupted backup can lose its lease early, and be left with a gap.
