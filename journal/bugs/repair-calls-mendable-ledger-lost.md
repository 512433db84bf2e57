# A repair gave up on damage that it had only just met

**Found by** an independent model tester of the embedding interface.

**How it showed.** With one shard lost and one bad bit in an old transaction, `Repair` returned `kCorrupt` beside a
source that had everything. A second call succeeded.

**Cause.** A repair mended the damage that was known when it began. What it met on its way ended it.

**Fix.** It goes round again while the list of known damage grows.

The first attempt did not list a half-written store again between rounds, so the second round took it for whole and
cleared its note. The sweep `KillInLedgerRepair` caught that.

**Test.** `DamageThatTheRepairItselfMeetsIsMendedInTheSameCall` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** None.
