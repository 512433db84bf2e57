# Damage counted as held while it was being repaired

**Found by** an end-to-end test of [the map of history](../decisions/one-map-of-history.md), on a busy machine, before any release had the map.

**How it showed.** A node with a bad frame at version 21 said that it held 0 to 121. The scrub had just started another try at the repair.

**Cause.** The holes were worked out from the open stores, and a repair or a rollback closes those. Meanwhile the map had its spans, and no holes.

**A wrong guess.** The log suggested that a status taken during a repair had no history at all, so the test was first made to wait for `serving`. That hid the bug. The test's own message showed the cause, and the change was taken back.

**Fix.** The engine keeps the holes as it closes its stores, and reports those until they are open again.

**Test.** `Holes.OneStaysOnTheMapWhileItIsRepaired` looks at the map each time the repair calls a peer.
