# A backup deleted its only copy of pruned blocks

**Found by** an independent model tester of the operator's tools.

**How it showed.** A run was killed after it had saved versions 6 to 30. The next came once the nodes had pruned them,
deleted those files, and reported the versions as lost.

**Cause.** An unfinished backup that could not be completed was dropped whole.

**Fix.** It is finished with what it has: its leading blocks, and its snapshot if that is whole. Format 3 of the
manifest says where the blocks end, so that `verify` reports a gap and no damage. Only such a backup has that format.

**Test.** `BackupHistory.BlocksThatWereCopiedBeforeTheSourcePrunedThemAreKept` in `tests/sync`.
`Backup.ASourceThatHasPrunedSinceGetsANewSnapshot` had asserted that such a block was gone, and now asserts that it
restores.
