# Pruning outran a backup, which then saved nothing

**Found by** an independent model tester of the operator's tools, as a lead, and then reproduced on the real program.

**How it showed.** At 500 transactions a second with `--retain 30`, from 3 to 13 in 100 runs of `backup create` exited as `pruned` with a node's own
error, and saved nothing. Release 0.3.1 did so in 2 of 170. With one node stopped, every run of either did.

**Cause.** There were two. A run chose its version once, and nothing kept that from being pruned while it waited for a node or read
earlier backups back. And across a gap each of its five plans began at the lowest floor, which is the very version that is pruned next.

**Fix.** A run whose version has been pruned takes a later one from a new fresh read, and leases it at once. If pruning has defeated its
fourth plan too, and there is a gap anyway, the fifth is a snapshot of such a version. Over 400 runs under the same load then all saved a backup.

**Rejected.** Leasing the first version at the start. A directory has two leases, so this could push out the one that an interrupted backup needs.

**Tests.** `BackupHistory.ALaterVersionIsSavedIfTheChosenOneIsPrunedDuringAWait` and `BackupHistory.TheNewestVersionIsSavedIfEachFloorIsPrunedBeforeItsLease`.

**Cost.** That fifth plan widens the gap by up to a window. The command reports all of it.
