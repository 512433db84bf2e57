# Two ledgers with one id accepted each other's signed payments

**Superseded** in part by [the later fix](the-default-id-was-shared-by-ledgers-with-owners.md), which accepts the break that is described here.

**Found by** an independent model tester of the settlement rules, by reading.

**How it showed.** A batch that was signed for one ledger ran in another, if both had the same id and owner, and the client's number was next in both.

**Cause.** A cover signs [only the id](../decisions/a-ledger-is-its-id.md), and every ledger that was made without `--ledger`, or by the guide, had the same one.

**Fix.** `cluster plan` and the guide draw a random id.

**A failed attempt.** `cluster up` drew one too, though only for a ledger with a registrar. Three of the testers' programs then stopped working, since they make their own covers for its documented id, `tallyfold-dev`.
So would `examples/settlement.jsonl`, and any program that computes such a cluster's roots. A cover that is good for that id in one such cluster is good in the next, so no default serves both ends. That was undone, and those clusters, which listen only on loopback, are a known issue.

A second secret beside the id, which only the supplied signers would use, was thought through and not built. Execution would depend on it, so it would change the documented roots, or else let two nodes with one state disagree. Covers for the plain id would still pass everywhere.

**Test.** `tests/e2e/test_ledger_ids.py`.
