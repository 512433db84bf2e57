#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "node/host/local_files.h"

namespace tallyfold {

// The tightest limits of a process's control groups and of those above them, in either version of
// the kernel's interface. A limit that is not set, or cannot be read, is empty.
struct ControlGroupLimits {
  std::optional<std::uint64_t> memory_bytes;
  std::optional<std::size_t> processors;  // The quota of processor time, rounded up.
  std::optional<std::uint64_t> tasks;
};

// `membership` lists the process's groups, and `mount` is where the kernel shows them.
ControlGroupLimits ReadControlGroupLimits(const Path& membership = "/proc/self/cgroup",
                                          const Path& mount = "/sys/fs/cgroup");

}  // namespace tallyfold
