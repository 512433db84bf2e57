# Some history that is set aside is never served

**Found by** the author of the [ranges](../decisions/ranges.md), and reproduced by an independent model tester of sealed history.

**How it shows.** The only keeper falls behind every peer's window. Its old versions are then `pruned` on every node, and can only be backed up.

**Cause.** The peers have pruned the accumulator's nodes that would prove those versions ancestors. A range whose first records are damaged is not served either, since only a whole range is adopted.

**Still open.** Peers would have to keep that proof for each member that is away. That has not been tried.

**Test.** `SetAside.ItIsServedAgainThoughEveryPeerHasPrunedItsLastVersion` is expected to fail.
