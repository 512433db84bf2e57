#include "engine/directory/spare_inodes.h"

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

// The next segment of every log, the files of one sealing, and the proof of version 0.
constexpr int kSpareInodes = 64;
constexpr std::uint64_t kLargeSegmentBytes = 4 << 20;

std::string FolderOf(const EngineOptions& options) {
  return JoinPath(options.directory, "spare-inodes");
}

Status Hold(Disk& disk, const std::string& folder, int count) {
  if (count > 0) TF_TRY(disk.CreateDirectory(folder));
  for (int index = 0; index < 2 * kSpareInodes; ++index) {
    const std::string path = JoinPath(folder, fmt::format("inode-{}", index));
    const bool holds = index < count;
    if (disk.Stat(path).ok() == holds) continue;
    TF_TRY(holds ? disk.Open(path, OpenMode::kCreate).status() : disk.Remove(path));
  }
  return count > 0 ? Status() : RemoveIfEmpty(disk, folder);
}

}  // namespace

bool HasSpareInodes(const EngineOptions& options, Disk& disk) {
  return disk.Stat(FolderOf(options)).ok();
}

Status SettleSpareInodes(const EngineOptions& options, Disk& disk) {
  const std::string folder = FolderOf(options);
  const bool needs_them = options.tuning.segment_bytes >= kLargeSegmentBytes;
  if (!options.prunes()) return needs_them ? Hold(disk, folder, kSpareInodes) : Status();
  if (needs_them && Hold(disk, folder, 2 * kSpareInodes).ok())
    return Hold(disk, folder, kSpareInodes);
  return HasSpareInodes(options, disk) ? Hold(disk, folder, 0) : Status();
}

}  // namespace tallyfold
