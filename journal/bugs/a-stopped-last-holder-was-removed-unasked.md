# A stopped last holder was removed unasked

**Found by** an independent model tester of changes of members, in the fix of [stranded history](replacing-validators-stranded-history.md).

**How it showed.** One validator kept all history and was down, and the others pruned. Its removal needed no `--last-copy`, and left no member with the old versions.

**Cause.** Nothing below a pruning member's floor counted as lacked.

**Fix.** It counts when the leaver does not answer.

**Cost.** Where every member prunes, removing one that is down needs `--last-copy`, since nothing shows that it pruned too.

**Test.** `tests/e2e/test_departures.py`.
