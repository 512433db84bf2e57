#pragma once

// Which volume holds a path.

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "node/host/local_files.h"

namespace tallyfold {

struct Mount {
  std::string device;
  Path root;  // The directory of the device's file system that shows at `point`.
  Path point;
};

// Reads the text of /proc/PID/mountinfo, and gives the mounts by their ids.
Result<std::map<std::uint64_t, Mount>> ParseMounts(std::string_view text);

// Whether `mount` shows just what its parent directory, which lies in `outer`, would show there
// anyway. A sandbox binds directories onto themselves like this to make them writable, as systemd
// does for ReadWritePaths. Such a mount is there whether or not any volume is.
bool IsBoundOntoItself(const Mount& mount, const Mount& outer);

// Where the volume that holds `path`, or would hold it, is mounted. It looks through directories
// that are bound onto themselves.
Result<Path> VolumeOf(const Path& path);

}  // namespace tallyfold
