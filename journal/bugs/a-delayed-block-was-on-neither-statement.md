# A delayed block was on neither of two statements

**Found by** the project's own notes, as a lead with no test.

**How it showed.** The stubs died just after a block was ordered. A statement up to that moment exited 0 without its payment. The block then committed with its old time, so the next period's statement lacked it too.

**Cause.** A period ends by ledger time, and the statement took the wall clock's word for it.

**Fix.** If a period has ended by the clock and no later time has committed, the reader has a node wait for one. The node asks the stub for a version of only a tick, which follows every delayed block.
If none comes, the command and Python give their lines, and end as `unavailable` with the version that they reach. `GetEntries` fails so at once.

| Option that lost | Why |
|---|---|
| Only report that the period is open | An idle ledger's time stands still, so yesterday's statement would fail until someone paid |
| Tick while idle | Versions would pile up, and push history out of a window that counts them |
| The stub's word that nothing is under way | It is no proof, and the next stub's clock may be a little behind |

**Test.** `tests/e2e/test_period_ends.py`. Both cases failed without the fix.

**Cost.** A reader can now cause a version, at most one a second in the whole network. A statement of a period that has just ended needs a ledger that commits, or a `--version`.
