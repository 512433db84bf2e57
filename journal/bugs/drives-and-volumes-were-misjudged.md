# Five things were assumed of drives, volumes and limits

**Found by** a model's comparison of the code with the kernel's documents and source. It ran the second and the last.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On some NVMe drives, successive commits shared one unit that the drive writes | Frames were padded to `physical_block_size`. NVMe gives there the smaller of its unit and what it writes atomically | The larger of that and `minimum_io_size`, up to 4 KiB. Logs with less padding open as those from another drive always did | `Drives.*`, `LogTest.MovesToADeviceWithAnotherSectorSize` |
| A validator whose data was a subvolume of a full btrfs refused to start, and so could not free it | A device number was taken for a pool of space, and each subvolume has its own | `PathFacts::volume()`, which on btrfs comes from the file system's id. The pin's check, the reserves, the sealer and the check of an archive's volume use it | `test_unusual_volumes.py` |
| Nothing said that direct I/O was absent, so a check might read only memory | A refusal was ignored, and ZFS and ext4 with `data=journal` do not even refuse | One warning for each file system, from the refusal, the type or `STATX_DIOALIGN` | The same |
| A bound above `MemoryHigh` was accepted, and the kernel then throttles the node | Only the hard limit was read | The lower of the two counts | `ControlGroupTest.*` |
| "cannot write marker.0: Invalid argument" on sectors of 16 KiB | The size was clamped | Such a drive is refused by name, before anything is made on it | `test_unusual_volumes.py` |

**Why not refuse a file system with no direct I/O.** Its syncs hold, and ledgers run on such systems today.

**Why not the mount table for btrfs.** It would do, but the engine would then parse all of it at each look at a folder, and need `/proc`.

**What remains.** A drive whose unit is above 4 KiB, as that of some dense flash is, must itself keep a torn write from its neighbours.
No NVMe drive and no ZFS was run.
