// Listing and verifying backups. Neither stops at a damaged one.

#include <fmt/format.h>

#include <algorithm>

#include "base/allocator.h"
#include "base/check.h"
#include "base/worker_pool.h"
#include "sync/backup/backup.h"
#include "sync/backup/large_files.h"
#include "sync/backup/lineage.h"
#include "sync/backup/parts.h"
#include "sync/backup/reader.h"

namespace tallyfold {
namespace backup {
namespace {

std::vector<BackupSummary> SummarizeWithSizes(const BackupContext& context,
                                              const std::vector<Folder>& folders) {
  std::vector<BackupSummary> summaries = Summarize(folders);
  const std::shared_ptr<Store> store = context.OpenStore();
  WorkerPool(*context.runtime, "backup", store->width())
      .ForEach(folders.size(),
               [&](std::size_t i) { summaries[i].bytes = BytesOf(*store, folders[i]); });
  return summaries;
}

// Each backup is proved against its own newest header, so this is what makes them one history.
Status CheckFollows(const BackupContext& context, const Folder& folder, const Folder& previous) {
  if (!previous.manifest) return {};
  TF_TRY(CheckMayPrecede(context, previous, *folder.manifest, folder.name()));
  return IsLinked(context, folder, previous).status();
}

Status Verdict(const std::vector<BackupSummary>& summaries,
               const std::vector<VersionRange>& ranges) {
  std::vector<Status> problems;
  for (const BackupSummary& summary : summaries) {
    if (!summary.damage.ok()) problems.push_back(summary.damage);
  }
  for (const BackupSummary& summary : summaries) {
    if (!summary.gap.ok()) problems.push_back(summary.gap);
  }
  if (problems.empty()) return {};

  std::string text;
  for (const Status& problem : problems) text += problem.message() + "; ";
  std::vector<std::string> restorable;
  restorable.reserve(ranges.size());
  for (const VersionRange& range : ranges) {
    restorable.push_back(fmt::format("{} to {}", Number(range.first), Number(range.last)));
  }
  text += ranges.empty() ? "no version can be restored"
                         : fmt::format("versions {} can be restored", fmt::join(restorable, ", "));
  return {problems.front().code(), text};
}

}  // namespace
}  // namespace backup

Result<std::vector<BackupSummary>> ListBackups(const BackupContext& context) {
  TF_ASSIGN(const auto folders,
            backup::ReadFolders(*context.OpenStore(), *context.runtime, context.directory));
  return backup::SummarizeWithSizes(context, folders);
}

Result<std::vector<BackupSummary>> VerifyBackups(const BackupContext& context) {
  TF_ASSIGN(auto folders,
            backup::ReadFolders(*context.OpenStore(), *context.runtime, context.directory));
  TF_TRY(backup::CheckCanDecrypt(context, folders));
  std::vector<const backup::Folder*> earlier;
  for (backup::Folder& folder : folders) {
    if (!folder.finished) continue;
    TF_TRY(backup::CheckManifest(context, folder));
    TF_ASSIGN(const std::uint64_t room_bytes, backup::RoomToProve(context, folder));
    std::optional<EagerPurging> purging;
    if (backup::NeedsEagerPurging(context, room_bytes)) purging.emplace();
    if (backup::CheckFolder(context, folder).ok()) {
      for (const backup::Folder* previous : earlier) {
        TF_TRY(backup::CheckFollows(context, folder, *previous));
      }
    }
    earlier.push_back(&folder);
  }
  if (earlier.empty()) {
    return Error(Code::kNotFound, "{} holds no finished backup", context.directory);
  }
  auto summaries = backup::SummarizeWithSizes(context, folders);
  TF_TRY(backup::Verdict(summaries, backup::RestorableRanges(folders)));
  TF_TRY(backup::CheckNoUnprovedGapAbove(context, folders, Version{0}));
  const backup::Folder* const unproved = backup::FindUnprovedOpening(context, folders, earlier);
  if (unproved != nullptr && !context.accept_unproved_opening) {
    return backup::UnprovedOpening(*unproved);
  }
  return summaries;
}

}  // namespace tallyfold
