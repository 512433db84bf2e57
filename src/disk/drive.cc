#include "disk/drive.h"

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <bit>
#include <fstream>

namespace tallyfold {

DriveSectors ReadDriveSectors(std::uint64_t device, const std::string& devices) {
  // A partition shares the queue of the drive above it.
  for (const char* queue : {"queue", "../queue"}) {
    const auto read = [&](const char* name) {
      std::size_t bytes = 0;
      std::ifstream(
          fmt::format("{}/{}:{}/{}/{}", devices, major(device), minor(device), queue, name)) >>
          bytes;
      return bytes;
    };
    // A drive that only emulates small sectors tears their neighbours too. Most give their true
    // unit as the physical size. NVMe gives no more there than it writes atomically, and has the
    // unit in the minimum size.
    const std::size_t physical_bytes = read("physical_block_size");
    if (physical_bytes == 0) continue;
    const std::size_t unit_bytes = std::max(physical_bytes, read("minimum_io_size"));
    return {.least_bytes = std::max(read("logical_block_size"), kSmallestSectorBytes),
            .write_unit_bytes =
                std::bit_ceil(std::clamp(unit_bytes, kSmallestSectorBytes, kPageBytes))};
  }
  return {};
}

}  // namespace tallyfold
