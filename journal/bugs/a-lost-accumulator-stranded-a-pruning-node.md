# A lost accumulator stranded a node whose floor peers had pruned

**Found by** an independent model tester of repairs and backups.

**How it showed.** The repair that raises the floor to the window's edge failed if the lost store was the accumulator,
or if a write set below that edge was damaged too.

**Cause.** It read the new floor's header from the accumulator, and was tried only after `pruned`.

**Fix.** It asks the peers for that version's records instead, and is tried after `corrupt` too.

**Test.** `HardRepair.SoIsTheAccumulatorOrAShardWhoseWriteSetsBelowThatEdgeAreLost`.

**Cost.** None.
