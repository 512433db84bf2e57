#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tallyfold {

// The id that /proc/self/mountinfo gives the mount that a path leads into. Before Linux 5.8, statx
// tells neither this nor whether a path is a mount point. On failure it sets errno, to ENOSYS if
// /proc does not tell either.
std::optional<std::uint64_t> MountIdOf(const std::string& path);

}  // namespace tallyfold
