# A fresh copy of a planned host was not blank

**Found by.** An independent model tester of the operator's tools.

**How it showed.** A host with two of four validators was replaced by copying its planned directory again.
With one lagging survivor, the copies went on without acknowledged payments.

**Cause.** The copy held the new ledger's permits, which cleared the blank mark before the validator had heard
anyone.

**Fix.** Such a permit clears nothing. Its holder says that it is founding, and counts as not blank only in a
round in which nobody has committed a version. It removes the permit once any version is proved.

**Test.** `test_a_fresh_copy_of_a_planned_host_is_blank` in `tests/e2e/test_permits.py`.

**What remains.** Copies that make a quorum by themselves, or with survivors that never committed anything,
are exactly a new network's disks: old images of a third or more. Having `cluster plan` write no permits would
only move the slip to the option that writes them.
