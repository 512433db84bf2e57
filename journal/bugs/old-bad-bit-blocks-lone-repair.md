# An old bad bit kept a lone node from repairing itself

**Found by** an independent model tester of the repair fixes.

**How it showed.** A lone validator had one damaged old transaction. A commit later met bad pages, which need no peer,
and the ledger halted.

**Cause.** Only damage that peers had pruned was left. With no peers, the old transaction ended the repair before it
came to the state.

**Fix.** Any damage with no source is left, and the rest is mended.

**Test.** `WithNoPeersTheStateIsMendedBesideRecordsThatCannotBe` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** None.
