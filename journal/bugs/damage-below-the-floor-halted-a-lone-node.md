# Damage that retention had passed halted a lone validator

**Found by** an independent model tester of repairs.

**How it showed.** The scrub found a bad bit in an old transaction, and retention then passed that version, though its
file stayed. When a commit later met bad pages, which need no peer, the node halted.

**Cause.** Damage below the floor cannot be put back in place, so the repair set out to rebuild the store. That needs
peers, and its failure ended the repair before the state's turn.

**Fix.** Damage wholly below the floor is forgotten. A store that reaches the commit point and cannot be rebuilt for
want of a source keeps its damage, and the repair goes on.

**Test.** `HardRepair.DamageThatRetentionHasPassedIsForgotten` and
`HardRepair.DamageAcrossTheFloorDoesNotKeepTheStateFromBeingMended`.

**Cost.** None.
