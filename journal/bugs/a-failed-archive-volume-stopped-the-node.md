# A failed archive's volume stopped the node

**Found by** an independent model tester of repairs.

**How it showed.** With the archive's volume dead, or read-only with one bad bit, the node halted as `recurring_fault`.
With it full and a shard lost, the node was `disk_full`, though its own disk had room.

**Cause.** Errors of the device in opening or mending an archive were returned as the engine's own.

**Fix.** They are damage to the archive: its versions are refused, the node commits, and the repair is tried again
later. Such an archive is never given up.

**Test.** `HardRepair.AnArchiveWhoseVolumeFailsIsDamageAndStopsNoCommit`.

**Cost.** None.
