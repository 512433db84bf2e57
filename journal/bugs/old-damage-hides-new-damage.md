# Old damage hid new damage

**Found by** an independent model tester of disks and repair.

**How it showed.** Once reads had met 64 old versions that no peer could mend, a bad bit in a recent version was never
listed or mended.

**Cause.** The list of damage holds 64 places, and each repair put those that it had to leave back into it.

**Fix.** What was left, and anything older, may take only half of the list. Keeping them all outside the limit was
rejected: each further old version that a read met would have set off another repair.

**Test.** `OldDamageThatNobodyCanMendDoesNotHideNewDamage` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** Status lists 32 such places at most.
