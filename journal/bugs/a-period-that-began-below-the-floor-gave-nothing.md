# A period that began below the floor gave nothing

**Found by** independent model testers of the API and of the settlement rules.

**How it showed.** `--from-time` before the oldest kept version printed no line and exited `pruned`, even for an account that was opened later. And a whole answer of `GetEntries` with `from_time` said that the node's history had ended.

**Cause.** All three interfaces turned the start into a version first, and gave up if that was pruned. The node then reported that version as its `first_version`.

**Fix.** If the start cannot be found, the listing goes on and tests each line's time, which the clients prove. So a node that hides the start adds no line. A whole answer gives the request's own `since`.

**Failed attempt.** Python at first forgot a page's times when pruning cut it, and called its lines undated. The independent model tester who found that also saw entries end inside a version and not say so. The refusal now names the transaction.

**Tests.** `test_an_overtaken_statement_keeps_its_lines_and_names_its_exact_reach`, `test_a_period_that_starts_below_the_floor_gives_what_is_held`, `test_a_node_that_hides_a_periods_start_adds_no_line_to_it` and `test_adjoining_periods_share_no_line_and_skip_none`.

**Cost.** One more proof for each change in such a statement.
