# Two ledgers with one id accept each other's signed payments

**Found by** an independent model tester of the settlement rules, by reading. It is open.

**How it shows.** A batch that was signed for one ledger runs in another, if both have the same id and owner, and the client's number is next in both. Every ledger that is made without `--ledger` has the same id.

**Cause.** A cover signs the ledger's id, and nothing else of its genesis.

**Why it is open.** No fix was tried. Signing more changes which covers are good, so it needs a new number of rules. A random default id would protect only new ledgers, and would break programs that sign for the documented default.

**Test.** `tests/e2e/test_ledger_ids.py`, which is expected to fail.
