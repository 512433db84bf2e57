#include "engine/history/space_margin.h"

#include <algorithm>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kShare = 10;

}  // namespace

std::uint64_t MarginBytes(std::uint64_t usable_bytes, std::span<const StoreStatistics> stores) {
  std::uint64_t state_bytes = 0;
  for (std::size_t store = kFirstStateStore; store < stores.size(); ++store) {
    state_bytes += stores[store].disk_bytes;
  }
  return std::max(usable_bytes / kShare, state_bytes);
}

std::uint64_t MendingMarginBytes(const EngineStatistics& statistics) {
  return std::min(statistics.disk_bytes / (kShare - 1), MarginBytes(0, statistics.stores));
}

Status LacksRoom(std::uint64_t needed_bytes) {
  return Error(Code::kDiskFull,
               "it would take the disk space that commits need, and is tried again once {} is free",
               FormatSize(needed_bytes));
}

Status CheckMargin(Disk& disk, const std::string& volume, std::uint64_t margin_bytes) {
  TF_ASSIGN(const std::uint64_t free_bytes, disk.FreeBytes(volume));
  return free_bytes >= margin_bytes ? Status() : LacksRoom(margin_bytes);
}

}  // namespace tallyfold
