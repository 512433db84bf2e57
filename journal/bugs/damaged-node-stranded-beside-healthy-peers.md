# A damaged node was stranded beside healthy peers

**Found by** an independent model review.

**How it showed.** A validator with bad bits in six logs was `stranded`, and advised a resync. It mended one more place
at each retry, at doubling intervals.

**Cause.** The same as in [a repair gave up on damage that it had only just met](repair-calls-mendable-ledger-lost.md).

**Fix.** The same.

**Test.** `DamageThatTheRepairItselfMeetsIsMendedInTheSameCall` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** None.
