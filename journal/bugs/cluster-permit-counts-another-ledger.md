# `cluster permit` counted another ledger's version

**Found by.** An independent model tester of the operator's tools.

**How it showed.** One member had been given a directory of another ledger, with a higher version. The permits
named that version, which nobody held.

**Cause.** The command did not compare the directory's identity with the genesis.

**Fix.** It does, and names that member as one whose holding is unknown.

**Test.** `test_another_ledgers_version_does_not_count` in `tests/e2e/test_permits.py`.
