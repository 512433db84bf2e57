#pragma once

#include <cstddef>
#include <memory>

#include "tallyfold/disk.h"

namespace tallyfold {

// A file system in memory that never fails and never blocks. Paths are absolute, and at first only
// "/" exists. It asserts the alignment that direct I/O needs, of buffers too.
std::unique_ptr<Disk> NewMemoryDisk(std::size_t sector_bytes = 512);

}  // namespace tallyfold
