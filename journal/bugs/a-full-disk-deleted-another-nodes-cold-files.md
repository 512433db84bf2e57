# A full disk made a copy delete another node's cold files

**Found by** an independent model tester of sealed history, in 0.4.0.

**How it shows.** A follower that was seeded from a validator's directory filled its disk, and deleted 15 of the validator's 20 cold files. On a frozen cold volume the same step stopped all sealing.

**Cause.** With no room for a catalog, the sealer's own thread unlinked expired records, cold ones too. Only the mover checks whose folder that is.

**Fix.** Deleting a cold file frees no room for a catalog, so it is left to the mover. `DeleteSealedFile` refuses any listed one.

**Test.** `ColdOwner.AFullDiskDeletesNothingInAnotherNodesFolder`, `SealedDeletion.TakesOnlyDraftsAndWhatTheMarkerHasGivenUp`.
