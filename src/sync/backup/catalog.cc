#include "sync/backup/catalog.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold::backup {
namespace {

std::optional<Version> UsableSnapshot(const Folder& folder) {
  if (!folder.finished || !folder.snapshot_usable) return std::nullopt;
  return folder.manifest->snapshot->header.version;
}

// Whether the folder has a usable block that follows `version`.
bool Extends(const Folder& folder, Version version) {
  return folder.finished && folder.manifest && folder.manifest->after <= version &&
         version < folder.history_end;
}

// The oldest backup that does, or null. After a damaged backup, that may be an older one than it.
template <typename AnyFolder>
AnyFolder* NextAfter(std::span<AnyFolder> folders, Version version) {
  auto folder = std::ranges::upper_bound(folders, version, {}, &Folder::version);
  while (folder != folders.end() && !Extends(*folder, version)) ++folder;
  return folder == folders.end() ? nullptr : &*folder;
}

// The last of the folders has blocks and no snapshot, and the backup that they follow is gone.
Status MissingPredecessor(std::span<const Folder> folders) {
  const Folder& folder = folders.back();
  if (!folder.manifest || folder.manifest->snapshot) return {};
  const Version needed = folder.manifest->after;
  for (const Folder& earlier : folders.first(folders.size() - 1) | std::views::reverse) {
    if (earlier.version < needed) break;
    if (earlier.finished && (!earlier.manifest || earlier.manifest->after <= needed)) return {};
  }
  return Error(Code::kCorrupt, "{} needs {}, which is missing", folder.path, FolderName(needed));
}

Status DamageOfLast(std::span<const Folder> folders) {
  if (!folders.back().finished) return {};
  return folders.back().damage.ok() ? MissingPredecessor(folders) : folders.back().damage;
}

// Goes back from the backup that should hold the version, as far as its snapshot.
Status WhyUnreachable(std::span<const Folder> folders, Version version) {
  const auto holder = std::ranges::find_if(
      folders, [&](const Folder& folder) { return folder.finished && folder.version >= version; });
  const std::string directory = ParentOf(folders.front().path);
  if (holder == folders.end()) {
    return Error(Code::kNotFound, "the backups in {} end below version {}", directory,
                 Number(version));
  }
  for (std::span rest(folders.begin(), std::next(holder)); !rest.empty();
       rest = rest.first(rest.size() - 1)) {
    const Folder& folder = rest.back();
    if (!folder.finished) continue;
    if (folder.manifest && folder.manifest->snapshot && folder.manifest->after > version) break;
    TF_TRY(DamageOfLast(rest));
  }
  return Error(Code::kNotFound, "{} has no backup of version {}", directory, Number(version));
}

}  // namespace

Result<Route> FindRoute(std::span<Folder> folders, Version version) {
  TF_CHECK(!folders.empty());
  // Blocks that lead past a snapshot also lead on from it, so no lower snapshot can do better.
  Route route;
  for (Folder& folder : folders) {
    const std::optional<Version> snapshot = UsableSnapshot(folder);
    if (snapshot && *snapshot <= version && (!route.start || *snapshot >= route.version())) {
      route.start = &folder;
    }
  }
  if (route.start == nullptr) return WhyUnreachable(folders, version);
  while (route.version() < version) {
    const Version reached = route.version();
    Folder* const next = NextAfter(folders, reached);
    if (next == nullptr) break;
    route.legs.push_back({next, reached, std::min(version, next->history_end)});
  }
  if (route.version() != version) return WhyUnreachable(folders, version);
  return route;
}

std::vector<VersionRange> RestorableRanges(std::span<const Folder> folders) {
  std::vector<Version> snapshots;
  for (const Folder& folder : folders) {
    if (const auto snapshot = UsableSnapshot(folder)) snapshots.push_back(*snapshot);
  }
  std::ranges::sort(snapshots);

  std::vector<VersionRange> ranges;
  for (const Version snapshot : snapshots) {
    if (ranges.empty() || snapshot > Next(ranges.back().last)) {
      ranges.push_back({snapshot, snapshot});
    } else if (snapshot <= ranges.back().last) {
      continue;
    }
    Version& reached = ranges.back().last;
    reached = snapshot;
    while (const Folder* const next = NextAfter(folders, reached)) reached = next->history_end;
  }
  return ranges;
}

std::vector<BackupSummary> Summarize(std::span<const Folder> folders) {
  const std::vector<VersionRange> ranges = RestorableRanges(folders);
  std::set<Version> ranges_met;
  std::vector<BackupSummary> summaries;
  for (const Folder& folder : folders) {
    BackupSummary& summary = summaries.emplace_back(
        BackupSummary{.name = folder.name(),
                      .finished = folder.finished,
                      .version = folder.newest_saved(),
                      .proves_genesis = folder.proves_genesis(),
                      .damage = DamageOfLast(folders.first(summaries.size() + 1))});
    if (const std::optional<Manifest>& manifest = folder.manifest) {
      if (summary.version == folder.version) summary.header = manifest->newest.header;
      if (manifest->snapshot) summary.snapshot = manifest->snapshot->header.version;
    }
    const auto range = std::ranges::lower_bound(ranges, summary.version, {}, &VersionRange::last);
    if (!folder.finished || range == ranges.end() || range->first > summary.version) continue;
    summary.oldest = range->first;
    if (ranges_met.insert(range->first).second && range != ranges.begin()) {
      summary.gap = Error(Code::kPruned, "no backup restores versions {} to {}",
                          Number(Next(std::prev(range)->last)), Number(Previous(range->first)));
    }
  }
  return summaries;
}

}  // namespace tallyfold::backup
