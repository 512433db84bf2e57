# A restore wiped a volume that was mounted while it ran

**Found by** an independent model tester of commands and volumes.

**How it showed.** The restore began on a bare mount point. When the volume came, it started over, deleted the ledger
there unasked, and exited 0.

**Cause.** It took the engine's "replaced while in use" for damage to its own work, and discarded whatever was at the
path.

**Fix.** The restore holds its folders through [the guard](../decisions/guarded-directories.md) from start to end, and fails as
`not_found`.

**Test.** `ChangedVolume.ARestoreSparesTheLedgerThatIsMountedOverIt` in `tests/sync`, and `GuardedDisk.*`.
