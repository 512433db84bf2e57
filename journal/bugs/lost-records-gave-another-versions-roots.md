# Lost records gave another version's roots

**Found by** a model review of the ranges.

**How it showed.** Two ranges were joined at a version, and the lower lost its records. The engine gave an earlier version's shard
roots for that one. A peer would have refused them.

**Cause.** It fell back on the start of the file that holds the next version. In another range that file may start lower.

**Fix.** It takes only a file that starts with the next version.

**Test.** `LostRecordsAreNotMadeUpForByTheStartOfALongerFile` in `tests/sync/ranges_test.cc`.

**Cost.** None.
