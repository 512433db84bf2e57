# A backup said `pruned` while a holder was away

**Found by** an independent tester of the operator's tools. The one node that kept every version
restarted during `backup create`, which at once left a gap and said that the versions were pruned.

**Cause.** It took the lowest floor of the nodes that answered for the lowest of all.

**Fix.** Wherever the answer would cost a version, every node must have given it. The command asks
again until its timeout. It then saves what the others hold, and exits as `unavailable` with the
`--since` that fills the gap later. A node whose archive is away says so in its offer, and counts likewise.

The first fix saved nothing while a node was away. Another tester showed that one dead member then
stopped all backups of a network that prunes, which is worse than a gap.

**Test.** `BackupHistory.NothingIsCalledPrunedWhileASourceThatMayHoldItIsAway` and
`test_versions_in_an_archive_that_is_away_are_not_called_pruned`.

**Cost.** A run that would leave a gap waits out its timeout while a node is down.
