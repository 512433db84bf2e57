#include "sync/backup/unsaved.h"

#include <algorithm>

#include "base/check.h"
#include "sync/backup/large_files.h"
#include "sync/backup/reader.h"

namespace tallyfold::backup {
namespace {

// Adds the parts of a range that no whole route covers, from the newest down. `first` is above 0.
Status AddUnsaved(const BackupContext& context, std::span<Folder> folders, Version first,
                  Version last, std::vector<Unsaved>& unsaved) {
  while (first <= last) {
    if (const Result<Route> route = FindRoute(folders, last); route.ok()) {
      TF_TRY(RoomToProve(context, *route).status());
      // A route that fails is noted as damaged, and is not found again.
      if (!CheckRoute(context, *route).ok()) continue;
      last = Previous(std::max(first, route->snapshot().header.version));
      continue;
    }
    Version saved = Previous(first);
    for (const VersionRange& range : RestorableRanges(folders)) {
      if (range.last < last) saved = std::max(saved, range.last);
    }
    unsaved.push_back({Unsaved::Kind::kVersions, Next(saved), last});
    last = saved;
  }
  return {};
}

}  // namespace

Result<std::vector<Unsaved>> FindUnsaved(const BackupContext& context, std::span<Folder> folders,
                                         const Replacement& replacement) {
  // The genesis gives version 0 again.
  const Version first = std::max(replacement.floor, Version{1});
  const Version held = replacement.newest.version;
  const Version last = replacement.gives_up_later ? std::min(held, replacement.version) : held;
  std::vector<Unsaved> unsaved;
  if (first > last) return unsaved;

  TF_TRY(AddUnsaved(context, folders, std::max(first, Next(replacement.version)), last, unsaved));
  if (replacement.snapshot > first) {
    TF_TRY(AddUnsaved(context, folders, first, std::min(last, Previous(replacement.snapshot)),
                      unsaved));
  }
  const auto own_header = [&](Version version) -> Result<Header> {
    Result<Header> header = replacement.header_at(version);
    // A lack of memory is no damage, and no reason to give anything up.
    if (header.ok() || header.status().code() == Code::kInvalid) return header;
    return replacement.newest;
  };
  for (Unsaved& range : unsaved) {
    TF_ASSIGN(range.header, own_header(range.last));
  }

  // After a ledger has gone back, equal versions need not be the same history. A header stands for
  // all before it, so it is enough to compare the newest of each stretch that both hold.
  for (const VersionRange& range : RestorableRanges(folders)) {
    const Version shared = std::min(range.last, last);
    if (shared < std::max(range.first, first)) continue;
    // Damaged stores still have the newest header, in their marker.
    TF_ASSIGN(const Header own, own_header(shared));
    const Result<Route> route = FindRoute(folders, own.version);
    if (own.version <= range.last && route.ok()) {
      TF_ASSIGN(const Header backed_up, BackedUpHeader(context, route->end(), own.version));
      if (backed_up == own) continue;
      if (own.version == shared) {
        return std::vector<Unsaved>{{Unsaved::Kind::kOtherHistory, first, last}};
      }
    }
    // Nothing shows that the backups hold this stretch of the directory's own history.
    unsaved.push_back({Unsaved::Kind::kVersions, std::max(range.first, first), shared, own});
  }
  return unsaved;
}

}  // namespace tallyfold::backup
