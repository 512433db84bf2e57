#include "engine/at_stake.h"

#include <algorithm>

#include "base/check.h"
#include "engine/archive.h"
#include "engine/marker.h"

namespace tallyfold {
namespace {

std::optional<OverallMarker> MarkerOf(Disk& disk, const std::string& directory) {
  const Result<MarkerFiles> files = MarkerFiles::Read(disk, directory);
  return files.ok() ? files->found() : std::nullopt;
}

bool IsMounted(Disk& disk, const std::string& directory) {
  const Result<PathFacts> facts = disk.Stat(directory);
  return facts.ok() && facts->is_mount_point;
}

}  // namespace

OlderHistory FindOlderHistory(Disk& disk, const std::string& directory) {
  std::optional<OverallMarker> marker = MarkerOf(disk, directory);
  if (!marker || marker->phase != Phase::kLive) return {};
  const Hash ledger = marker->identity.ledger;
  OlderHistory older{.floor = marker->floor, .floor_at_stake = marker->floor};
  bool attached = true;
  for (EngineOptions level{.directory = directory}; marker->archive != ArchiveState::kDropped;) {
    attached = attached && marker->archive == ArchiveState::kAttached;
    level = ArchiveOptions(level);
    marker = MarkerOf(disk, level.directory);
    if (!marker) {
      const bool away = attached && ArchiveMayBeAway(level, disk);
      if (away && !IsMounted(disk, level.directory)) {
        older.present = Error(Code::kNotFound,
                              "the archive in {} would be cut off, and is away: mount its volume, "
                              "or remove that folder if it is lost",
                              level.directory);
      }
      if (away || ArchiveHoldsData(level, disk)) older.floor_at_stake = Version{0};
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
    older.floor_at_stake = std::min(*older.floor_at_stake, marker->floor);
  }
  return older;
}

}  // namespace tallyfold
