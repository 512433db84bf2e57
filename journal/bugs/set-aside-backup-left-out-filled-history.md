# A backup of what is set aside left out history that was filled in

**Found by** a model review of the ranges.

**How it showed.** The only keeper had once filled in or imported its older history, and then fell behind every peer.
`backup create --set-aside` gave only the versions since its last snapshot. No command could read the rest.

**Cause.** The reader was shown one range, which needs a certificate. A range that was filled in has none.

**Fix.** It is also shown each range whose last header is the first of the next, so one certificate proves them all.

**Test.** `WhatIsSetAsideIsBackedUpWithTheRangesThatWereJoinedToIt` in `tests/sync/ranges_test.cc`.

**Cost.** None.
