# A damaged label was never found

**Found by** an independent model tester of the embedding interface.

**How it showed.** On a pruning node a bit flipped in the label of the file that holds the floor. `verify` failed, and
the node never noticed.

**Cause.** The scrub checks a label with the file's first sector, and starts at the floor, which lies later in that
file.

**Fix.** The scrub checks the labels when it begins a log, and a repair of a ledger store mends them.

**Test.** `TheLabelOfTheFileThatHoldsTheFloorIsScrubbedAndMended` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** One more small read of each file in a pass.
