# Backups joined another history across a gap

**Found by** an independent tester of the operator's tools. A directory held a rehearsal's backup
with other opening balances. Once the nodes had pruned past it, `create` added to it, and `restore`
then refused the whole directory. A history that had been given up was joined in the same way.

**Cause.** Only linked headers were compared, and a gap leaves no link.

**Fix.** Across a gap `create` compares version 0 on both sides, and asks whether the nodes' fence
voids an earlier backup. `verify` compares version 0 too.

**Test.** `BackupHistory.AnotherOpeningStateIsRefusedAcrossAGap` and
`test_a_history_that_was_given_up_is_not_joined_across_a_gap`.

**A later round of permits** hid the going back again, since nodes keep only their latest fence. Even a fence at the backup's own
version proves nothing: it may stand for another version of that number. So across a gap the last backup's certificate must now be of the
source's era. `test_a_history_that_was_given_up_is_not_joined_after_further_permits` and
`test_a_fence_at_a_backups_version_does_not_show_that_it_was_kept` show it. The first test above used to expect a join on such a fence.

**Cost.** One more round of status calls at a gap. A gap that spans any permits needs a new directory, even if nothing was given up. A
rehearsal with the very same genesis is not recognised.
