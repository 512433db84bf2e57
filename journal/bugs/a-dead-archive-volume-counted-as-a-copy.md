# A dead archive's volume still counted as a copy

**Found by** an independent model tester of repairs.

**How it showed.** Every read of a node's archive failed with `EIO`. The node logged that at each pass of the scrub, but
showed no damage, so the only other keeper was allowed to resync and the old versions were lost.

**Cause.** Only `corrupt` was noted as damage. An error of the device stops commits in the main stores, but no commit
touches an archive.

**Fix.** The scrub notes such an error as damage to the archive. A resync now also has the peer read its stores back.

**Test.** `HardRepair.AnArchiveWhoseVolumeFailsIsDamageAndStopsNoCommit`.

**Cost.** None.
