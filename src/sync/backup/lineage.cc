#include "sync/backup/lineage.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "base/check.h"
#include "disk/files.h"
#include "merkle/ledger_leaves.h"
#include "sync/backup/reader.h"

namespace tallyfold::backup {
namespace {

bool IsReadable(const Folder& folder) { return folder.finished && folder.manifest; }

// Whether the folder's usable files have that version's header.
bool HasHeader(const Folder& folder, Version version) {
  const Manifest& manifest = *folder.manifest;
  if (version == folder.version) return true;
  if (manifest.snapshot && manifest.snapshot->header.version == version) return true;
  return manifest.after <= version && version <= folder.history_end &&
         manifest.after < folder.history_end;
}

// The last backup below the gap that the folder follows. Null if it follows none, or if a later run
// has filled it. A folder that has lost its manifest still shows by its name that there was no gap.
const Folder* BelowGap(const BackupContext& context, std::span<const Folder> folders,
                       const Folder& folder) {
  const Manifest& manifest = *folder.manifest;
  if (!manifest.snapshot) return nullptr;
  const Folder* below = nullptr;
  for (const Folder& other : std::span(folders.data(), &folder)) {
    if (other.finished) below = &other;
  }
  if (below == nullptr || manifest.after <= Next(below->version)) return nullptr;
  // The backups before a full one may be deleted, which matters only if an era began among them.
  const bool crosses_eras =
      context.era_of && below->manifest &&
      context.era_of(below->manifest->newest) != context.era_of(manifest.newest);
  if (manifest.snapshot->header.version != manifest.after && !crosses_eras) return nullptr;
  const bool filled = std::ranges::any_of(folders, [&](const Folder& other) {
    return IsReadable(other) && other.manifest->after <= Next(below->version) &&
           other.version >= folder.version;
  });
  return filled ? nullptr : below;
}

Status CheckNothingLaterApart(const BackupContext& context, Version newest) {
  const std::string apart = JoinPath(context.directory, kAfterGap);
  const Result<std::vector<Folder>> folders =
      ReadFolders(*context.OpenStore(), *context.runtime, apart);
  if (folders.status().code() == Code::kNotFound) return {};
  TF_TRY(folders.status());
  if (folders->empty() || folders->back().version <= newest) return {};
  return Error(Code::kMismatch,
               "later versions are in {}, and nothing shows that the ledger kept those of {}. Use "
               "that directory, or give --accept-unproved-gap to use the earlier backups",
               apart, context.directory);
}

Status CheckNoneGoneBackOn(const BackupContext& context, std::span<Folder* const> earlier,
                           std::span<Folder* const> later) {
  for (const Folder* const old : earlier) {
    for (const Folder* const next : later) {
      const bool is_above = old->version > next->version;
      const Result<bool> linked =
          is_above ? IsLinked(context, *old, *next) : IsLinked(context, *next, *old);
      // A confirmation has the era of a later version than the one that it confirms.
      const bool needs_link = is_above && HasOwnCertificate(context, *next->manifest);
      if (needs_link ? linked.ok() && *linked : linked.status().code() != Code::kMismatch) continue;
      return Error(Code::kMismatch, "{} has a history that {} has gone back on: move it elsewhere",
                   old->path, next->name());
    }
  }
  return {};
}

// The highest version that one of the later backups takes up from an earlier one.
Version LastShared(const BackupContext& context, std::span<Folder* const> earlier,
                   std::span<Folder* const> later) {
  Version shared{0};
  for (const Folder* const next : later) {
    const Version after = next->manifest->after;
    for (const Folder* const old : earlier) {
      if (after <= shared || !HasHeader(*old, after) || !HasHeader(*next, after)) continue;
      const Result<Header> one = BackedUpHeader(context, *old, after);
      const Result<Header> other = BackedUpHeader(context, *next, after);
      if (one.ok() && other.ok() && *one == *other) shared = after;
    }
  }
  return shared;
}

}  // namespace

Result<bool> IsLinked(const BackupContext& context, const Folder& folder, const Folder& previous) {
  const Header& seam = previous.manifest->newest.header;
  const bool has_seam = HasHeader(folder, seam.version);
  if (!has_seam && !HasHeader(folder, Next(seam.version))) return false;
  TF_ASSIGN(const Header header,
            BackedUpHeader(context, folder, has_seam ? seam.version : Next(seam.version)));
  if (has_seam ? header == seam : header.parent == HeaderHash(seam)) return true;
  return Error(Code::kMismatch, "{} has another history than {}", folder.path, previous.name());
}

bool ErasShowKept(const BackupContext& context, const Manifest& backup, const Committed& later) {
  if (backup.version() == Version{0}) return true;
  if (!context.era_of) return backup.source_had_eras;
  const std::uint64_t era = context.era_of(backup.newest);
  return era == context.era_of(later) && (backup.source_had_eras || era > 0);
}

Status CheckNoUnprovedGapAbove(const BackupContext& context, std::span<const Folder> folders,
                               Version version) {
  if (context.accept_unproved_gap) return {};
  for (const Folder& folder : folders | std::views::filter(IsReadable) | std::views::reverse) {
    const Folder* const below = BelowGap(context, folders, folder);
    if (below == nullptr || below->version < version) continue;
    return Error(Code::kMismatch,
                 "a gap follows {}, and nothing shows that the ledger kept its history. If you "
                 "know that it did, give --accept-unproved-gap",
                 below->path);
  }
  return CheckNothingLaterApart(context, folders.back().version);
}

void DisownGivenUp(const BackupContext& context, std::span<Folder> folders) {
  if (!context.era_of) return;
  std::map<std::uint64_t, std::vector<Folder*>> eras;
  for (Folder& folder : folders | std::views::filter(IsReadable))
    eras[context.era_of(folder.manifest->newest)].push_back(&folder);
  std::vector<Folder*> earlier;
  while (eras.size() > 1) {
    std::ranges::copy(eras.extract(eras.begin()).mapped(), std::back_inserter(earlier));
    std::vector<Folder*> later;
    for (const auto& [era, its] : eras) later.insert(later.end(), its.begin(), its.end());
    const Status kept = CheckNoneGoneBackOn(context, earlier, later);
    if (kept.ok()) continue;
    const Version shared = LastShared(context, earlier, later);
    for (Folder* const folder : earlier) {
      if (folder->version <= shared) continue;
      const Manifest& manifest = *folder->manifest;
      folder->LoseHistoryAfter(std::max(shared, manifest.after), kept);
      if (manifest.snapshot && manifest.snapshot->header.version > shared)
        folder->LoseSnapshot(kept);
    }
  }
}

const Folder* FindUnprovedOpening(const BackupContext& context, std::span<const Folder> folders,
                                  std::span<const Folder* const> wanted) {
  std::set<const Folder*> proved;
  for (const Folder& folder : folders) {
    if (folder.proves_genesis()) proved.insert(&folder);
  }
  std::vector<const Folder*> to_follow(proved.begin(), proved.end());
  for (const Folder* const target : wanted) {
    while (!proved.contains(target)) {
      if (to_follow.empty()) return target;
      const Folder* const known = to_follow.back();
      to_follow.pop_back();
      for (const Folder& other : folders) {
        if (!IsReadable(other) || proved.contains(&other)) continue;
        const Result<bool> linked =
            IsLinked(context, *std::max(known, &other), *std::min(known, &other));
        if (!linked.ok() || !*linked) continue;
        proved.insert(&other);
        to_follow.push_back(&other);
      }
    }
  }
  return nullptr;
}

Status UnprovedOpening(const Folder& folder) {
  return Error(Code::kMismatch,
               "nothing proves which opening state {} began with, so it may be of a rehearsal with "
               "the same keys. If you know that it is of this ledger, give "
               "--accept-unproved-opening",
               folder.path);
}

}  // namespace tallyfold::backup
