#include "engine/history/at_stake.h"

#include <algorithm>

#include "base/check.h"
#include "disk/files.h"
#include "engine/history/archive.h"
#include "engine/marker.h"

namespace tallyfold {
namespace {

Result<std::optional<OverallMarker>> MarkerOf(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const MarkerFiles files, MarkerFiles::Read(disk, directory));
  return files.found();
}

// A sandbox may bind the bare folder of a volume that is away, which is no other volume.
bool IsOwnVolume(Disk& disk, const std::string& directory) {
  const Result<PathFacts> facts = disk.Stat(directory);
  if (!facts.ok() || !facts->is_mount_point) return false;
  const Result<PathFacts> parent = disk.Stat(JoinPath(directory, ".."));
  return parent.ok() && parent->id.device != facts->id.device;
}

}  // namespace

OlderHistory FindOlderHistory(Disk& disk, const std::string& directory) {
  Result<std::optional<OverallMarker>> found = MarkerOf(disk, directory);
  if (!found.ok() || !*found) return {.read = found.status()};
  std::optional<OverallMarker> marker = *found;
  const Hash ledger = marker->identity.ledger;
  const bool has_history = marker->commit_point() > Version{0};
  OlderHistory older;
  if (marker->phase == Phase::kLive) older.floor = older.floor_at_stake = marker->floor;
  bool attached = true;
  for (EngineOptions level{.directory = directory}; marker->archive != ArchiveState::kDropped;) {
    attached = attached && marker->archive == ArchiveState::kAttached;
    level = ArchiveOptions(level);
    found = MarkerOf(disk, level.directory);
    marker = found.ok() ? *found : std::nullopt;
    if (!marker) {
      const bool away = attached && ArchiveMayBeAway(level, disk);
      if (away && IsOwnVolume(disk, level.directory)) {
        older.present_unless_new = Error(Code::kNotFound,
                                         "the archive in {} is not on the volume that is there: "
                                         "mount its own, or give --last-copy if that is lost",
                                         level.directory);
      } else if (away) {
        older.present = Error(Code::kNotFound,
                              "the archive in {} would be cut off, and is away: mount its volume, "
                              "or remove that folder if it is lost",
                              level.directory);
      }
      const bool holds_data = ArchiveHoldsData(level, disk);
      if (holds_data) older.read = found.status();
      // With no version above 0, a lower floor cannot show that anything is at stake.
      if (holds_data && found.ok() && !has_history) {
        older.read = Error(Code::kCorrupt,
                           "{} has lost its markers, and may be the only copy of its versions",
                           level.directory);
      }
      if (older.floor && (away || holds_data)) older.floor_at_stake = Version{0};
      break;
    }
    // The genesis gives version 0 again, and a discard spares another ledger's archive.
    if (!attached && (marker->commit_point() <= Version{0} || marker->identity.ledger != ledger)) {
      break;
    }
    if (!older.apart && (!attached || marker->commit_point() > older.floor)) {
      older.apart = {level.directory, marker->committed};
    }
    if (attached) older.floor = marker->floor;
    older.floor_at_stake = std::min(older.floor_at_stake, CommitPoint(marker->floor));
  }
  return older;
}

}  // namespace tallyfold
