#include "engine/directory/shard_reserves.h"

#include <algorithm>
#include <map>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "disk/files.h"
#include "engine/directory/reserve.h"

namespace tallyfold {
namespace {

// A reserve takes no more than this share of what the shards can use, or the second if pruning
// cannot do with less. Pruning that needs more than that could not free what it takes.
constexpr std::uint64_t kUsableBytesPerReserved = 4;
constexpr std::uint64_t kUsableBytesPerEssential = 2;

struct Volume {
  std::string path;  // Of the reserve, in the folder of its first shard.
  std::uint64_t needed_bytes = 0;
  std::uint64_t essential_bytes = 0;  // The part of that for a base and its checkpoint.
  std::uint64_t base_bytes = 0;
  bool is_measured = true;
  std::uint64_t used_bytes = 0;
  std::uint64_t free_bytes = 0;
  std::optional<std::uint64_t> reserved_bytes;  // Empty if there is no file.

  std::uint64_t spare_bytes() const { return reserved_bytes.value_or(0) + free_bytes; }
  bool can_hold_a_base() const { return base_bytes <= spare_bytes(); }
};

Result<std::map<std::uint64_t, Volume>> VolumesOf(StoreSet& stores) {
  const Site& site = stores.site();
  std::map<std::uint64_t, Volume> volumes;
  if (stores.state().HistoryOf(0) == nullptr) return volumes;
  TF_ASSIGN(const PathFacts records, site.disk.Stat(site.DirectoryOf(StoreNames().front())));
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    const Store& store = *stores.stores().last(kShardCount)[shard];
    const std::string folder = site.DirectoryOf(store.name());
    TF_ASSIGN(const PathFacts facts, site.disk.Stat(folder));
    if (facts.volume() == records.volume()) continue;
    Volume& volume = volumes[facts.volume()];
    if (volume.path.empty()) volume.path = JoinPath(folder, kReserveName);
    volume.used_bytes += store.disk_bytes();
    const ShardHistory::PruningBytes bytes = stores.state().HistoryOf(shard)->MeasurePruning();
    // The eighth covers the base's framing, and growth that is too small to resize the file for.
    const std::uint64_t essential_bytes = bytes.base + bytes.base / 8 + bytes.checkpoint;
    volume.essential_bytes =
        std::max(volume.essential_bytes, essential_bytes + RecoveryBytes(site.options));
    volume.needed_bytes = std::max(volume.needed_bytes,
                                   essential_bytes + bytes.cleaning + ReserveBytes(site.options));
    volume.base_bytes = std::max(volume.base_bytes, bytes.base);
    volume.is_measured = volume.is_measured && bytes.is_measured;
  }
  for (auto& [device, volume] : volumes) {
    TF_ASSIGN(volume.free_bytes, site.disk.FreeBytes(ParentOf(volume.path)));
    const Result<std::unique_ptr<File>> file = site.disk.Open(volume.path, OpenMode::kRead);
    if (file.status().code() == Code::kNotFound) continue;
    TF_TRY(file.status());
    TF_ASSIGN(volume.reserved_bytes, (*file)->Size());
  }
  return volumes;
}

std::uint64_t BytesToReserve(const Volume& volume) {
  const std::uint64_t spare_bytes = volume.spare_bytes();
  const std::uint64_t useful_bytes =
      volume.needed_bytes - (volume.can_hold_a_base() ? 0 : volume.essential_bytes);
  const std::uint64_t usable_bytes = volume.used_bytes + spare_bytes;
  const std::uint64_t bytes =
      std::min({useful_bytes, volume.reserved_bytes == 0 ? spare_bytes : spare_bytes / 2,
                usable_bytes / kUsableBytesPerReserved});
  // The essential part comes before commits (C6), but less than all of it is of no use.
  const bool fits =
      volume.essential_bytes <= std::min(spare_bytes, usable_bytes / kUsableBytesPerEssential);
  return RoundDown(std::max(bytes, fits ? volume.essential_bytes : 0), kPageBytes);
}

// A file of that name that the engine did not write is left alone (H6).
Status Resize(Disk& disk, const std::string& path, std::uint64_t bytes) {
  TF_ASSIGN(const bool is_own, IsMissingOrAReserve(disk, path));
  if (!is_own) return {};
  TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(path, OpenMode::kCreate));
  TF_TRY(file->Truncate(0));
  if (bytes > 0) TF_TRY(file->Allocate(bytes));
  TF_TRY(file->Sync());
  return disk.SyncDirectory(ParentOf(path));
}

}  // namespace

Status ShardReserves::Lend(StoreSet& stores) {
  TF_ASSIGN(const auto volumes, VolumesOf(stores));
  for (const auto& [device, volume] : volumes) {
    if (!volume.reserved_bytes ||
        volume.free_bytes >= std::max(volume.needed_bytes, *volume.reserved_bytes))
      continue;
    TF_TRY(Resize(stores.site().disk, volume.path, 0));
  }
  return {};
}

Status ShardReserves::Keep(StoreSet& stores, bool is_pruning) {
  TF_ASSIGN(const auto volumes, VolumesOf(stores));
  bool is_any_lent = false;
  Status failure;
  for (const auto& [device, volume] : volumes) {
    const bool is_lent = volume.reserved_bytes == 0;
    if (is_lent && is_pruning &&
        (!volume.is_measured || volume.free_bytes < 4 * volume.needed_bytes)) {
      is_any_lent = true;
      continue;
    }
    const std::uint64_t reserved_bytes = volume.reserved_bytes.value_or(0);
    const std::uint64_t bytes = BytesToReserve(volume);
    const bool shrinks = !volume.can_hold_a_base() && bytes > 0 && bytes < reserved_bytes / 2;
    if (!shrinks && bytes <= reserved_bytes + reserved_bytes / 16) continue;
    const Status resized = Resize(stores.site().disk, volume.path, bytes);
    if (!resized.ok() && resized.code() != Code::kDiskFull) failure = resized;
  }
  lent_ = is_any_lent;
  return failure;
}

}  // namespace tallyfold
