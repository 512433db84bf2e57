# An oversized value jammed the engine

**Found by** an independent model tester of the embedding interface.

**How it showed.** A put of 16 MiB was refused, and so was every later call until `Abort`, even the commit of the good
version before it.

**Cause.** The size was checked inside a shard, where any error latches.

**Fix.** It is checked with the rest of a block, or of a chunk, before anything changes.

**Test.** `RefusesAnOversizedValueAndStillCommitsTheVersionBeforeIt` in `src/engine/engine_test.cc`.
`ARunThatFailsAfterMakingRoomFailsTheNext` had used this bug to fail in one shard, and now uses an unreadable page.

**Cost.** None.
