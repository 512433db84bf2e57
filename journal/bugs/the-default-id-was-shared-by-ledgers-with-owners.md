# The default id was shared by ledgers with owners

**Found by** a model reviewer of 0.4.1, which listed only the first case as a known issue.

**How it showed.** A mint that was signed for one cluster from `cluster up --rules 1` ran in another. So it would in two ledgers whose written genesis named no id, or that got a registrar by a change.

**Cause.** All of those were `tallyfold-dev`, and a signature names [only the id](../decisions/a-ledger-is-its-id.md).

**Fix.** `cluster up --rules` draws an id. A founder with no data and no pin refuses a genesis that names none. The commands and the stub refuse a change that gives `tallyfold-dev` its first registrar.
Execution still takes such a change, since a ledger that has had one must keep its roots.

**Cost.** A program that signs for `tallyfold-dev` on a new cluster with rules must read the id from the genesis, or give `--ledger`. [An earlier attempt](two-ledgers-with-one-id-share-signatures.md) was undone for that reason, and the bug then outlived a release.

**Test.** `tests/e2e/test_ledger_ids.py`.
