# Reading damaged older history halted a node

**Found by** an independent model tester who followed the leads of a review.

**How it showed.** A resynced validator had bad sectors in its older history, and its peer was away. A dozen reads of those versions halted it as `recurring_fault`.

**Cause.** `SummaryAt` fell back on the logs, and asked only afterwards whether they should hold the version. A log excuses only versions below its horizon, which is 0 after a sync. So each read started a repair of `metadata`.

**Fix.** It asks first, as every other read does.

**Test.** `tests/e2e/test_damaged_older_history.py`.
