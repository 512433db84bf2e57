# A backup said `pruned` while a holder was away

**Found by** an independent tester of the operator's tools. The one node that kept every version
restarted during `backup create`, which at once left a gap and said that the versions were pruned.

**Cause.** It took the lowest floor of the nodes that answered for the lowest of all.

**Fix.** Wherever the answer would cost a version, every node must have given it. The command asks
again until its timeout, and then exits as `unavailable` with nothing given up.

**Test.** `BackupHistory.NoGapIsLeftWhileASourceThatMayHoldItIsAway`.

**Cost.** While a node is down and the others have pruned past the last backup, nothing is saved
until it is back or `--node` names another. A node whose archive is away still answers with the
floor of its other stores, so that gap needs `--since` afterwards.
