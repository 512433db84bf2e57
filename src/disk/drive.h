#pragma once

// What the kernel says of the drive under a file system.

#include <cstddef>
#include <cstdint>
#include <string>

#include "tallyfold/disk.h"

namespace tallyfold {

inline constexpr std::size_t kSmallestSectorBytes = 512;

// A drive that does not say has these values, which are always safe.
struct DriveSectors {
  std::size_t least_bytes = kSmallestSectorBytes;  // It reads and writes no less.
  // It writes this much without touching the neighbours: a power of two, up to kPageBytes.
  std::size_t write_unit_bytes = kPageBytes;
};

// `devices` is where the kernel lists block devices by their numbers.
DriveSectors ReadDriveSectors(std::uint64_t device, const std::string& devices = "/sys/dev/block");

}  // namespace tallyfold
