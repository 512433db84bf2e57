# Rejoining kept a damaged copy and dropped the whole one

**Found by** a model's review of the design, and reproduced by an independent model tester.

**How it showed.** After a restore and a resync, two ranges held the same versions. The damaged one was served first, and the whole one was trimmed to start at its end.

**Cause.** The trim read nothing back.

**Fix.** The served copy of the overlap is read back first. If it fails, it is set aside and the other is served. It goes once that one has been read back.

**Test.** `Discard.ADamagedCopyGivesWayToAWholeOne`.
