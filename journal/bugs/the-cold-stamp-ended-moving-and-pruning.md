# A damaged cold stamp, or no room for a new one, ended moving and pruning

**Found by** independent model testers of sealed history and of hosts, in 0.4.0.

**How it shows.** After one flipped bit nothing moved again. A full XFS volume, or one with no inodes left, was never pruned.

**Cause.** The stamp had one copy, which was replaced by way of a new file before any deletion.

**Fix.** It has two, which are overwritten in place, and either mends the other. Simply writing a damaged stamp again lost, since that would admit any old copy. If neither reads, `status` names the way out.

**Test.** `ColdOwner.EitherFileOfTheStampMendsTheOther`, `ColdOwner.AVolumeThatTakesNoNewFileIsPruned`.
