# The version that `inspect` showed could fall on a full disk

**Found by** the fault sweeps of [the marker](../decisions/overall-marker.md).

**How it showed.** A crash between the marker's copies left V and V-1, and `inspect` said V. After a power cut in the recovery it said V-1.

**Cause.** Recovery saves the higher copy in a new file before it rewrites it. With no room for that file it went on, and could tear the only copy of V.

**Fix.** The file's room is taken beforehand, as `spare-copy`, and no commit is made without it. Other changes of the marker do not wait for it, since they may be freeing space.
It is looked at again every 256 markers, in case it was deleted or a snapshot shares its blocks. A crash under an earlier release leaves no spare, so that one recovery goes as it did there.

**A failed attempt.** An earlier spare was withdrawn since an engine opened with all its writes refused, and since it moved the floors in a test of the filler. Neither came back.
`FullDisk.ACopyThatMayBeOnlyInACacheIsNotServed` holds the first. We did meet its likely cause in a new test: stopping the rig clears the injected faults.

**A hole in the fix,** found by an independent model tester of the core. That look needs a descriptor, so a node that was short of them stopped committing. A shortage now only puts it off, as `Marker.AShortageOfDescriptorsOnlyPutsOffTheLookAtTheSpare` shows.

**Test.** `Marker.AnInterruptedRecoveryKeepsItOnAFullDiskToo` and `Marker.OnlyACommitWaitsForRoomForTheSpare`.

**Cost.** One file of the marker's size, and one more encoding of each marker.
