#pragma once

// What a directory's backups can restore, from what is known to be wrong with each. No I/O.
//
// A version can be restored from any usable snapshot at or below it, if usable blocks lead from
// there to it. Those may come from any of the finished backups.

#include <optional>
#include <span>
#include <vector>

#include "sync/backup/backup.h"
#include "sync/backup/layout.h"

namespace tallyfold::backup {

// The blocks after one version and up to another, all from one backup.
struct Leg {
  Folder* folder = nullptr;
  Version after{};
  Version last{};
};

// One way to restore a version. It points into the folders that it was found in.
struct Route {
  Folder* start = nullptr;  // Has the snapshot.
  std::vector<Leg> legs;

  const SnapshotHead& snapshot() const { return *start->manifest->snapshot; }
  Version version() const { return legs.empty() ? snapshot().header.version : legs.back().last; }
  // The backup that holds that version.
  const Folder& end() const { return legs.empty() ? *start : *legs.back().folder; }
};

// The route with the fewest blocks. If there is none, the error is the damage that is in the way,
// or else kNotFound.
Result<Route> FindRoute(std::span<Folder> folders, Version version);

struct VersionRange {
  Version first{};
  Version last{};
};

// All the versions that can be restored, ascending, in ranges that do not touch.
std::vector<VersionRange> RestorableRanges(std::span<const Folder> folders);

// One for each folder, with no sizes.
std::vector<BackupSummary> Summarize(std::span<const Folder> folders);

}  // namespace tallyfold::backup
