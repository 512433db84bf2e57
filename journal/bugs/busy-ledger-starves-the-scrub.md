# A busy ledger kept the scrub in one store

**Found by** an independent model tester of the repair fixes.

**How it showed.** At 8 MB/s of transactions the scrub never came to the state. It showed once the scrub had been made
to read the ledger stores whole.

**Cause.** Each step took the log's end anew, so the scrub chased the commits. The shards' logs had the same mistake.

**Fix.** A pass reads each log up to where it ended when the scrub came to it.

**Test.** `EndsAPassThoughCommitsOutrunIt` in `tests/faults/scrub_test.cc`.

**Cost.** None.
