# An accumulator whose file was emptied needed peers

**Found by** damaging 120 copies of a directory at random, to follow a lead that `replay` changes directories that it then fails on.

**How it showed.** With the accumulator's file cut short of its first frame, `replay` exited as `corrupt`, though it rebuilds a file that is missing.
A lone node had no way back either.

**Cause.** Before it drops a store's files, a repair makes every frame once without writing. Each of the accumulator's frames follows from the one
before, which was looked for only in the store.

**Fix.** The source keeps the last frame that it made.

In the other copies that `replay` changed and failed on, two stores were damaged. It had noted a repair in the marker, and rebuilt what it
could of the accumulator. It changed no file of the transactions, events or write sets.

**Test.** `Repair.AnAccumulatorWithNoWholeFrameNeedsNoPeers`.

**Cost.** A repair holds one more frame.
