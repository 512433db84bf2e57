# A snapshot erased a node's landmarks

**Found by** an independent model tester of [landmarks](../decisions/landmarks.md). No release has it.

**How it showed.** Each validator in turn was down past the window. A keeper that had been away throughout was then never proved.

**Cause.** A node cannot carry its landmarks across its own gap, so it began them afresh.

**Fix.** A node that prunes takes a peer's landmarks with each snapshot. That covers newcomers too.

The same tester saw a second absence cut a proved range back to a coarser landmark. Proving the higher range first did not end that, since the bridge led to one of its last, unproved versions. A bridge is now also shortened to the first version that is held above it.
An absent cold volume erased them too, since they were proved against the floor, whose files were away. They are now proved against the newest version.
Another tester showed that a going back then erased them, by giving that version up. They are now tried again without the nodes above the floor (`Landmarks.TheyOutlastAGoingBackWithinTheWindow`).

A third tester showed that going back to where they have thinned out still erased them. That second try had also dropped the nodes between the last landmark and the floor. It now keeps those that the stores lack (`Landmarks.TheyOutlastAGoingBackToWhereTheyAreThin`).

Two more of the kind were found by reading. A peer's landmarks replaced older ones of the node's own, which are now joined to them if they lead to the same root (`Landmarks.APeersPoorerOnesReplaceNoneThatStillLeadToTheLedger`).
A repair that raised the floor wrote none, and now does unless its damage hides them (`HardRepair.ItKeepsLandmarksOfTheVersionsThatItGivesUp`).

**Test.** `History.PeersThatTakeSnapshotsInTurnCanStillProveWhatTheyPruned` and `SetAside.ABridgeOutlastsTheVersionThatItLedTo`.
