#include "engine/directory/spare_inodes.h"

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

// The next segment of every log, the files of one sealing, and the proof of version 0.
constexpr int kSpareInodes = 64;
constexpr std::uint64_t kLargeSegmentBytes = 4 << 20;

}  // namespace

Status SettleSpareInodes(const EngineOptions& options, Disk& disk) {
  const std::string folder = JoinPath(options.directory, "spare-inodes");
  const bool holds = !options.prunes();
  if (holds ? options.tuning.segment_bytes < kLargeSegmentBytes : !disk.Stat(folder).ok())
    return {};
  if (holds) TF_TRY(disk.CreateDirectory(folder));
  for (int index = 0; index < kSpareInodes; ++index) {
    const std::string path = JoinPath(folder, fmt::format("inode-{}", index));
    if (disk.Stat(path).ok() == holds) continue;
    TF_TRY(holds ? disk.Open(path, OpenMode::kCreate).status() : disk.Remove(path));
  }
  return holds ? Status() : RemoveIfEmpty(disk, folder);
}

}  // namespace tallyfold
