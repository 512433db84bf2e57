# What a going back set aside could not be backed up

**Found by** an independent model tester of upgrades and restores.

**How it showed.** `backup create --set-aside` exited `not_found` for versions above the floor, and `pruned` across ranges that overlapped.

**Cause.** The live stores were opened too, and would have answered for those numbers. Ranges joined only at their very ends.

**Fix.** The stores are opened with no commit point, so they may be damaged too. Ranges join at any version whose header they share.

**Test.** `SetAside.WhatLiesAboveTheFloorIsBackedUpWithWhatIsServedBelow`, `SetAside.RangesThatOverlapAreBackedUpAsOne`.
