# Reads of unmendable versions halted an idle node

**Found by** an independent model tester of the repair fixes.

**How it showed.** On an idle ledger, reads met ten damaged versions that peers had pruned, and the node halted as
`recurring_fault`.

**Cause.** Damage that a repair had mended was taken off the count of failures, and damage that it had left was not.

**Fix.** Both are, unless the same error comes back.

**Test.** `DamageThatWasMendedOrLeftCountsOnlyIfItComesBack` in `src/replica/lifecycle/setbacks_test.cc`.

**Cost.** None.
