# Backups joined another history across a gap

**Found by** an independent tester of the operator's tools. A directory held a rehearsal's backup
with other opening balances. Once the nodes had pruned past it, `create` added to it, and `restore`
then refused the whole directory. A history that had been given up was joined in the same way.

**Cause.** Only linked headers were compared, and a gap leaves no link.

**Fix.** Across a gap `create` compares version 0 on both sides, and asks whether the nodes' fence
voids an earlier backup. `verify` compares version 0 too.

**Test.** `BackupHistory.AnotherOpeningStateIsRefusedAcrossAGap` and
`test_a_history_that_was_given_up_is_not_joined_across_a_gap`.

**Cost.** One more round of status calls at a gap. Nodes keep only their latest fence, and no pruned
header, so a history that was given up before a later round of permits is not recognised. Nor is a
rehearsal with the very same genesis.
