# A false node cut a statement short

**Found by.** An independent model tester of the stated limits.

**How it showed.** A page that covered one version listed a change below `--since`. `statement` printed none of
four changes, and exited 0.

**Cause.** That entry ended both the check and the statement.

**Fix.** Every entry must lie within its page, and the statement ends only where the proved range reaches
`--since`.

**Test.** `test_a_change_below_since_does_not_end_a_statement` in `tests/e2e/test_client_refusals.py`.
