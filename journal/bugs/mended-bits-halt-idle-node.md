# Successful repairs halted an idle node

**Found by** an independent model tester of disks and repair.

**How it showed.** Reads met ten bad bits on an idle ledger. Each was mended, and the node then halted as
`recurring_fault`.

**Cause.** Found damage counted as a failed attempt, and only a commit cleared the count.

**Fix.** Damage that has been mended is taken off the count, unless the same error was mended before. Clearing the count
at each repair would have let a sector that never holds its bytes be repaired for ever.

**Test.** `DamageThatWasMendedOrLeftCountsOnlyIfItComesBack` in `src/replica/lifecycle/setbacks_test.cc`.

**Cost.** None.
