#include "engine/sealing/room.h"

#include <algorithm>
#include <map>

#include "base/check.h"
#include "engine/directory/reserve.h"

namespace tallyfold {

// Sealing frees more than it takes, so it may use most of the reserve. That of an earlier release
// may hold little more than the smallest range.
Result<std::uint64_t> SealingRoom::ToSeal() const {
  TF_ASSIGN(std::uint64_t bytes, site_.disk.FreeBytes(workshop_.records_folder));
  for (const std::string& folder : workshop_.table_folders) {
    TF_ASSIGN(const std::uint64_t free_bytes, site_.disk.FreeBytes(folder));
    bytes = std::min(bytes, free_bytes);
  }
  const std::uint64_t usual_bytes = bytes - std::min(bytes, RecoveryBytes(site_.options));
  const bool fits_smallest_range = bytes >= kLeastRoomBytes + kLeastRecoveryBytes;
  return fits_smallest_range ? std::max(usual_bytes, kLeastRoomBytes) : usual_bytes;
}

// Commits are left a tenth of what the ledger can use, and room for two more segments.
Result<bool> SealingRoom::Has(std::uint64_t more_bytes) const {
  struct Volume {
    std::string folder;  // One of sealed files, if it has any.
    std::uint64_t used_bytes = 0;
  };
  std::map<std::uint64_t, Volume> volumes;
  for (const Store* store : stores_.stores()) {
    const std::string folder = site_.DirectoryOf(store->name());
    TF_ASSIGN(const PathFacts facts, site_.disk.Stat(folder));
    Volume& volume = volumes[facts.volume()];
    volume.used_bytes += store->disk_bytes();
    if (folder == workshop_.records_folder ||
        std::ranges::count(workshop_.table_folders, folder) > 0) {
      volume.folder = folder;
    }
  }
  for (const auto& [device, volume] : volumes) {
    if (volume.folder.empty()) continue;
    TF_ASSIGN(const std::uint64_t free_bytes, site_.disk.FreeBytes(volume.folder));
    const std::uint64_t margin_bytes = volume.used_bytes / 9 +
                                       2 * site_.options.tuning.segment_bytes +
                                       6 * ReserveBytes(site_.options);
    if (free_bytes < more_bytes + margin_bytes) return false;
  }
  return true;
}

}  // namespace tallyfold
