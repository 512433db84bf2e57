# `--since` above the newest version succeeded

**Found by** an independent model tester of the operator's tools.

**How it showed.** `backup create --since V`, with V not yet committed, exited 0 in a used directory, and as `not_yet_committed` in a new one.

**Cause.** Only the plan of a first backup checked it.

**Fix.** Every run checks it, before it touches the directory.

**Test.** `BackupHistory.SinceFillsAGapOrFails`.

**Cost.** None.
