# A restore went on under a lost volume

**Found by** an independent model tester of commands and volumes.

**How it showed.** The volume was detached during the replay. The restore started over under the bare mount point, and
exited 0.

**Cause.** The same as for [a volume that is mounted meanwhile](restore-wipes-volume-mounted-meanwhile.md).

**Fix.** The same too: [the guard](../decisions/guarded-directories.md) does not care which way the directory changed.

**Test.** `ChangedVolume.ARestoreSparesTheLedgerThatIsMountedOverIt` in `tests/sync`.
