#pragma once

#include "tallyfold/disk.h"

namespace tallyfold {

// Whether NewRealDisk made it, so that any other from there reaches the same files.
bool IsRealDisk(const Disk& disk);

}  // namespace tallyfold
