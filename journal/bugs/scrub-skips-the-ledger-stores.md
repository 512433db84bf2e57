# The scrub skipped most of the ledger stores

**Found by** an independent model tester of disks and repair.

**How it showed.** A bad bit 6 MB into `transactions` was not found in 100 s, while the node reported two whole passes.

**Cause.** A step's `pass_ended` defaults to true, and the ledger's scrub did not set it. So each pass gave the five
stores one step.

**Fix.** It is set. With the stores really read, a patch of bad sectors would have been reported, and repaired, sector
by sector, so the scrub now goes on from the next whole frame. The state's scrub stayed at damage that could not be
mended, and now goes on with the next store.

**Test.** `APassOfTheScrubReadsAllOfEveryLedgerStore` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** The scrub now reads at its configured rate for longer.
