# Two simulation tests that had lost their force

An independent model reader of the project's history found both.

**Seed 603135** once showed a node answering `pruned`, which tells a client that its payment ran, for a place that it
could no longer read. The protocol has changed since, so that seed plays another schedule, and nothing held the fix in
place. `Lookups.APlaceThatIsPrunedBeforeTheNodeHearsOfItLeavesTheOutcomeUnknown` now forces the order.

**`WhenCommitsAreSlowFewBlocksAreUnderWay`** was loosened from four blocks to five after it failed on most seeds. No
rule gives four. The stub's rules are a spacing of a sixth of the time to acknowledge, and no cut behind two blocks of
which one is over a second old, and the count that follows depends on the timing.
`WhenCommitsAreSlowBlocksAreSpacedAndNoneIsCutBehindAnOldOne` checks those rules at every cut, on 20 seeds, and the
older test stays beside it.
