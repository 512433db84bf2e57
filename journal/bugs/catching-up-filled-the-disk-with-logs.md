# Catching up filled the disk with logs

**How it showed.** A node that replayed a backlog became `disk_full`, though its history would have fitted once sealed. It then sealed only slowly, from within the reserve.

**Cause.** Sealing began after an interval or 384 MiB of logs, and commits were slowed only after minutes. Neither looked at the free space.

**Fix.** Once the unsealed logs have grown by 8 MiB, the committing thread looks at the free space after each MiB. If that is less than the growth, and less than
three times the sealer's memory or 32 MiB, it seals a range and raises the horizons itself before it goes on. It borrows no memory for that, since its own block may hold it,
and it does not wait for a long merge.

**Tests.** `FullDisk.CommitsThatOutrunSealingWaitForItInsteadOfFillingTheDisk`, and `test_a_node_that_catches_up_leaves_its_sealing_room`.

**Cost.** On such a disk commits pause for a range at a time, and for as long as a write to a sealed file hangs. Versions so large that they need borrowed memory can still fill it.
