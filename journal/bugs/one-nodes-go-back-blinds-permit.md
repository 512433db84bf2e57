# One node's going back hid later versions from `permit`

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** A follower had been restored with `--go-back` and left stopped, while the network went on
to 30. After a loss of disks `cluster permit` chose 10, though a validator held 30. The fault came with
fences, and was never released.

**Cause.** The command applied any one node's intended fence to all.

**Fix.** An intended fence counts only if a quorum of validators has one.

**Test.** `test_one_node_that_went_back_gives_up_nothing_that_others_hold` in `tests/e2e/test_permits.py`.
