# An interrupted backup blocked every backup of a revived ledger

**Found by** an independent model tester of the core.

**How it showed.** The network was lost while `backup create` ran, and was revived from the last finished backup. Every later run into
that directory failed, as `not_yet_committed` and then as `mismatch`.

**Cause.** An unfinished backup was held against the source like a finished one, though the restore had passed over it.

**Fix.** If it is of another era, and the source's fence voids it or its header differs, `create` renames it to `given-up-backup-…` and
goes on. It is not deleted, since it may be the only trace of the lost payments.

**Test.** `test_an_interrupted_backup_does_not_block_a_revived_ledgers`.

**Cost.** The operator removes that folder. Until the revived ledger's first commit, `create` still exits as `not_yet_committed`.
