# An unproved opening state passed as checked

**How it showed.** Where 0.3.0 had pruned version 0 on every node, `backup verify` and `restore` took a rehearsal's backup for
the ledger's, printed a remark, and exited 0.

**Cause.** The hashes that would tell the two apart exist nowhere, and the commands gave the benefit of the doubt. Reading showed a
second case: a proof in any folder counted for the whole directory, even across a gap.

**Fix.** Both refuse unless given `--accept-unproved-opening`, as does the embedding API. A proof counts only for backups that
headers link to it. `create` warns, since the day of the restore is too late to learn of it. The rule holds without `--genesis`
too: a node that starts on such data has no proof to compare either.

**Test.** `test_a_backup_with_no_proof_is_refused_for_other_opening_balances`, and
`OpeningProof.OfOneBackupCountsForThoseThatAreLinkedToItAndNoOthers`.
