#include "node/config/mounts.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <vector>

#include "base/check.h"
#include "disk/mount_id.h"

namespace tallyfold {
namespace {

// Null if the path is missing, or its mount is outside this process's root directory.
const Mount* MountOf(const Path& path, const std::map<std::uint64_t, Mount>& mounts) {
  const std::optional<std::uint64_t> id = MountIdOf(path);
  const auto found = id ? mounts.find(*id) : mounts.end();
  return found == mounts.end() ? nullptr : &found->second;
}

}  // namespace

Result<std::map<std::uint64_t, Mount>> ParseMounts(std::string_view text) {
  std::map<std::uint64_t, Mount> mounts;
  for (const auto line : absl::StrSplit(std::string(text), '\n', absl::SkipEmpty())) {
    // The id, its parent's, the device, the root and the mount point, with octal escapes.
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    std::uint64_t id = 0;
    std::string root;
    std::string point;
    if (fields.size() < 5 || !absl::SimpleAtoi(fields[0], &id) ||
        !absl::CUnescape(fields[3], &root) || !absl::CUnescape(fields[4], &point)) {
      return Error(Code::kInvalid, "this line does not describe a mount: {}", std::string(line));
    }
    mounts[id] = {.device = fields[2], .root = root, .point = point};
  }
  return mounts;
}

bool IsBoundOntoItself(const Mount& mount, const Mount& outer) {
  return mount.device == outer.device &&
         mount.root == outer.root / mount.point.lexically_relative(outer.point);
}

Result<Path> VolumeOf(const Path& path) {
  TF_ASSIGN(const std::string text, ReadLocalFile("/proc/self/mountinfo"));
  TF_ASSIGN(const auto mounts, ParseMounts(text));
  for (Path candidate = AbsolutePath(path);; candidate = candidate.parent_path()) {
    if (!candidate.has_relative_path()) return candidate;
    const Mount* const mount = MountOf(candidate, mounts);
    if (mount == nullptr || mount->point != candidate) continue;
    const Mount* const outer = MountOf(candidate.parent_path(), mounts);
    if (outer == nullptr || !IsBoundOntoItself(*mount, *outer)) return candidate;
  }
}

}  // namespace tallyfold
