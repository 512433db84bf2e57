# The version that `inspect` shows can fall on a full disk

**How it shows, and its cause,** are among the [open issues](open-issues-of-agreement.md).

**An attempt.** Each directory kept a spare file of the marker's size, which was written in place and renamed over the stale copy. The expected failure then passed.
It was withdrawn for two other tests. With every write of the marker and the spare refused as full, an engine whose copies differed opened, which was not explained. And the extra writes changed the floors that `Filler.GoesFurtherBackEachTimeThatAPeerDoes` takes to be equal.

**Test.** `Marker.AnInterruptedRecoveryOnAFullDiskFallsBackNoFurtherThanTheOtherCopy`, which is expected to fail.
