# `--since 0` left history out

**Found by** an independent model tester of the operator's tools.

**How it showed.** The backups began at version 0 and had a gap. `backup create --since 0`, from a node that held
everything, exited 0 and saved nothing.

**Cause.** The option was compared only with the first backup's start.

**Fix.** The run reads back a route to every version from there on. It adds a backup from below the lowest gap, or
fails as `pruned` if the source cannot give that. So a regular job with `--since` reads more than before, unless it has
`--quick`.

**Test.** `BackupHistory.SinceFillsAGapOrFails` in `tests/sync`.
