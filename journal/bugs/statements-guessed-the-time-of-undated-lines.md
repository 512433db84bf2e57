# Statements guessed the time of undated lines

**Found by** independent model testers of the API and of the client libraries.

**How it showed.** On a ledger without rules, or one that switched them on later, today's statement lacked a payment of today, and last year's listed it. Both exited 0.

**Cause.** A version before the first tick counted as of time 0.

**Fix.** Such a version is known only to be earlier than the first tick. `Period` holds that rule for nodes and the command, and `_periods.py` for Python. Where it does not decide a line, the statement prints the dated lines, names the newest undated one's version, and ends as `not_found`.
The testers suggested refusing every period that starts before the first tick. That would also refuse accounts with no undated line, whose statements are whole.

**Test.** `test_a_line_from_before_the_rules_is_never_put_in_a_period_by_guess`, which asks the API, the command and Python.

**Cost.** Such a statement now needs a second request, by version, for its undated lines.
