# A rerun passed a pruned conflict

**How it showed.** `submit` stopped at a conflict. Once that was pruned, a rerun paid the later lines.

**Cause.** It guessed that an earlier run had got past every pruned line.

**Fix.** It stops, unless given `--resume-after`. See [the decision](../decisions/proving-that-a-payment-did-not-run.md).

**Test.** `test_no_rerun_passes_a_conflict_that_stopped_the_first_run`.
