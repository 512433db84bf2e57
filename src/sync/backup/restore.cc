// Restoring a backup: which version, by which route, and what that gives up. restorer.h has the
// work on the data directory.

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/check.h"
#include "sync/backup/backup.h"
#include "sync/backup/lineage.h"
#include "sync/backup/parts.h"
#include "sync/backup/reader.h"
#include "sync/backup/restorer.h"

namespace tallyfold {
namespace backup {
namespace {

// Any other version is confirmed only by a later one's certificate, and a node that held that would
// wait for the very versions that are to be given up.
Status CheckCanGoOnFrom(const BackupContext& context, std::span<const Folder> folders,
                        Version version) {
  std::optional<Version> below;
  std::optional<Version> above;
  for (const Folder& folder : folders) {
    if (!folder.manifest || !HasOwnCertificate(context, *folder.manifest)) continue;
    if (folder.version != version && folder.newest_saved() != folder.version) continue;
    if (folder.version <= version) below = folder.version;
    if (folder.version > version && !above) above = folder.version;
  }
  if (below == version || version == Version{0}) return {};
  std::string nearest;
  for (const std::optional<Version>& other : {below, above}) {
    if (other)
      nearest += fmt::format("{} {}", nearest.empty() ? ", such as" : " or", Number(*other));
  }
  return Error(Code::kInvalid,
               "the backups hold no certificate of version {}, so the ledger cannot go on from it: "
               "choose a version at which a backup ends{}",
               Number(version), nearest);
}

std::string ConsequenceOfGoingBack(Version version, Version newest) {
  std::string text = fmt::format(
      "Going back to version {} gives up every later version, with the payments that were "
      "acknowledged in it",
      Number(version));
  if (newest > version) {
    text += fmt::format(". That includes versions {} to {}, which are backed up",
                        Number(Next(version)), Number(newest));
  }
  return text;
}

std::optional<Committed> NewestAbove(std::span<const Folder> folders, Version version) {
  for (const Folder& folder : folders | std::views::reverse) {
    if (folder.manifest && folder.version > version) return folder.manifest->newest;
  }
  return std::nullopt;
}

}  // namespace
}  // namespace backup

Result<Restored> RestoreBackup(const BackupContext& context, const RestoreOptions& options) {
  TF_ASSIGN(auto folders,
            backup::ReadFolders(*context.OpenStore(), *context.runtime, context.directory));
  std::erase_if(folders, [](const backup::Folder& folder) { return !folder.finished; });
  if (folders.empty()) {
    return Error(Code::kNotFound, "{} holds no finished backup", context.directory);
  }
  for (backup::Folder& folder : folders) TF_TRY(backup::CheckManifest(context, folder));
  TF_TRY(backup::CheckCanDecrypt(context, folders));
  backup::DisownGivenUp(context, folders);

  // The newest backup counts even if it is damaged, so that damage never lowers the version.
  const backup::Folder& newest = folders.back();
  const Version saved =
      std::ranges::max(folders | std::views::transform(&backup::Folder::newest_saved));
  const Version version = options.version.value_or(saved);
  TF_ASSIGN(const backup::Route route, backup::FindRoute(folders, version));
  TF_TRY(backup::CheckNoUnprovedGapAbove(context, folders, version));
  // Replaying shows that the rest of the route has the history of its start.
  const backup::Folder* const unproved = backup::FindUnprovedOpening(
      context, folders, std::array<const backup::Folder*, 1>{route.start});
  if (unproved != nullptr && !context.accept_unproved_opening) {
    return backup::UnprovedOpening(*unproved);
  }
  Restored restored{.proves_genesis = unproved == nullptr};
  if (options.go_back) {
    if (context.check_going_back) TF_TRY(context.check_going_back(version));
    TF_TRY(backup::CheckCanGoOnFrom(context, folders, version));
    TF_TRY(backup::AskToGiveUp(options, backup::ConsequenceOfGoingBack(version, saved)));
  } else if (newest.version > version) {
    restored.later = backup::NewestAbove(folders, version);
    restored.reached = newest.version;
  }
  return backup::RestoreVersion(context, options, folders, version, std::move(restored));
}

}  // namespace tallyfold
