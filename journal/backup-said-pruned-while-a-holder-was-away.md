# A backup said `pruned` while a holder was away

**Found by** an independent tester of the operator's tools. The one node that kept every version
restarted during `backup create`, which at once left a gap and said that the versions were pruned.

**Cause.** It took the lowest floor of the nodes that answered for the lowest of all.

**Fix.** Wherever the answer would cost a version, every node must have given it. The command asks
again until its timeout, and then exits as `unavailable` with nothing given up. A node whose
archive is away says so in its offer, and counts likewise.

**Test.** `BackupHistory.NoGapIsLeftWhileASourceThatMayHoldItIsAway` and
`test_versions_in_an_archive_that_is_away_are_not_called_pruned`.

**Cost.** While a node is down and the others have pruned past the last backup, nothing is saved
until it is back or `--node` names another.
