# A damaged member's offer let an archive be deleted

**Found by** an independent model tester of the operator's tools, as a lead, and reproduced in the simulator.

**How it showed.** A node had fetched old versions from their only holder, which then found one of them damaged. Room ran short, and the
node deleted its archive, with the last whole copy of that version.

**Cause.** An offer gives a range of versions, and says nothing of damage or of a resync.

**Fix.** The census, which does, must also show a sound member that holds the archive's first version. A member with a window still counts,
since its operator chose to let those versions go.

**Test.** `History.ALackOfRoomKeepsWhatWasFetchedWhileItsOnlyHolderIsDamaged`.

**Cost.** None. The census is consulted every ten takeover times, and damage that its holder has not met yet is known to nobody.
