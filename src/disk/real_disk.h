#pragma once

#include "disk/io_counters.h"
#include "tallyfold/disk.h"

namespace tallyfold {

// Whether NewRealDisk made it, so that any other from there reaches the same files.
bool IsRealDisk(const Disk& disk);

// Those of a disk that NewRealDisk made, which tell its I/O apart by purpose.
const IoCounters& CountersOf(const Disk& real_disk);

}  // namespace tallyfold
