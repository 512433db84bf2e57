# Emptied disks beside failing pins gave stale fresh reads

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** Three of four validators were emptied in turn while their pins could not be written. Fresh, proved reads then gave version 0, and called an acknowledged payment's number unused.

**Cause.** A validator tells a fresh read that it has reported no more than its pin holds, unless the marker that it started with is later. An emptied or old disk has lost that marker.

**Fix.** The commit point at which it healed counts too, since no earlier process helped to acknowledge more.

**Cost.** Fresh reads may be `unavailable` while every quorum has a validator that healed beyond its failing pin.

**Tests.** `PinnedReads.AreNotStaleThoughDisksAreEmptiedInTurnBesideFailingPins`, and `kPinCoversHealing` in the model of readers.
