# A mistyped permit stopped healthy validators

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** A permit for version 100 took two serving validators out of a network at 10. The fault came
with permits as a floor, and was never released.

**Cause.** The command checked nothing while the ledger was going on.

**Fix.** It then refuses a version that no node knows of. Its message no longer speaks only of blank disks.

**Test.** `test_a_ledger_that_is_going_on_takes_no_permit_for_a_version_that_nobody_has` in
`tests/e2e/test_permits.py`.
