// Creating a backup.
//
//   stopped during          the folder holds       the next run
//   planning                nothing                plans again
//   copying                 a plan and some files  copies the rest, if the source still has it
//   renaming the plan       a plan or a manifest   finds nothing left to copy

#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "sync/backup/backup.h"
#include "sync/backup/reader.h"
#include "sync/chunk_fetch.h"
#include "sync/chunk_plan.h"
#include "sync/wire.h"

namespace tallyfold {
namespace backup {
namespace {

class Writer {
 public:
  Writer(const BackupContext& context, Sources sources, const CreateOptions& options)
      : context_(context),
        disk_(*context.disk),
        options_(options),
        session_(context, std::move(sources), context.sync) {}

  Result<BackupSummary> Run() {
    TF_ASSIGN(newest_, FindNewest(*session_, {.check_certificate = context_.check_certificate}));
    TF_TRY(CreateDirectories(disk_, context_.directory));
    TF_ASSIGN(const std::unique_ptr<DirectoryLock> lock, disk_.Lock(context_.directory));
    // After a kill, names that are only in cache must become durable before they are relied on.
    TF_TRY(disk_.SyncDirectory(context_.directory));
    TF_ASSIGN(folders_, ReadFolders(disk_, context_.directory));
    if (!folders_.empty()) TF_TRY(TakeUpLast());

    if (!folders_.empty() && folders_.back().manifest.version() == newest_.header.version) {
      TF_TRY(Continues(folders_.back()));
    } else {
      TF_ASSIGN(Manifest plan, Plan());
      TF_TRY(Begin(std::move(plan)));
      TF_TRY(Copy(folders_.back()));
    }
    session_->ReleaseLease();
    TF_ASSIGN(const std::vector<BackupSummary> summaries, Summarize(disk_, folders_));
    return summaries.back();
  }

 private:
  // Checks that the source continues the directory, and finishes or drops an interrupted backup.
  Status TakeUpLast() {
    Folder& last = folders_.back();
    TF_TRY(CheckSameLedger(last.manifest.newest.header, newest_.header, last.path));
    TF_TRY(disk_.SyncDirectory(last.path));
    if (last.manifest.version() > newest_.header.version) {
      return Error(Code::kNotYetCommitted, "the source is at version {}, behind {}",
                   Number(newest_.header.version), last.path);
    }
    TF_ASSIGN(const std::vector<BackupSummary> summaries, Summarize(disk_, folders_));
    if (options_.since && *options_.since < summaries.back().oldest) {
      return Error(Code::kExists, "{} already starts at version {}: use another directory",
                   context_.directory, Number(summaries.back().oldest));
    }
    if (last.finished) return CheckNothingIsMissing(last);

    Status resumed = Continues(last);
    if (resumed.ok()) resumed = Copy(last);
    if (resumed.code() != Code::kPruned) return resumed;
    TF_TRY(RemoveFolder(disk_, last));
    folders_.pop_back();
    return {};
  }

  // Succeeds if the source has the folder's newest version in its history.
  Status Continues(const Folder& folder) {
    session_->pool().Reconsider();
    TF_ASSIGN(const SnapshotHead head,
              LeaseSnapshot(*session_, folder.manifest.version(), newest_.header));
    if (head.header == folder.manifest.newest.header) return {};
    return Error(Code::kMismatch, "{} has another history than the source", folder.path);
  }

  Result<Manifest> Plan() {
    Manifest plan{
        .newest = newest_, .after = newest_.header.version, .piece_bytes = session_->piece_bytes()};
    std::optional<Version> snapshot = newest_.header.version;
    if (folders_.empty()) {
      plan.after = options_.since.value_or(plan.version());
      snapshot = plan.after;
      if (plan.after > plan.version()) {
        return Error(Code::kNotYetCommitted, "version {} is above the newest, which is {}",
                     Number(plan.after), Number(plan.version()));
      }
    } else if (const Status continues = Continues(folders_.back()); continues.ok()) {
      plan.after = folders_.back().manifest.version();
      if (!options_.full) snapshot.reset();
    } else if (continues.code() != Code::kPruned) {
      return continues;
    }

    // A restore of any earlier version will need this.
    if (plan.after < plan.version()) TF_TRY(context_.confirm_earlier(newest_, {}).status());
    if (snapshot) {
      session_->pool().Reconsider();
      TF_ASSIGN(plan.snapshot, LeaseSnapshot(*session_, *snapshot, newest_.header));
    }
    return plan;
  }

  Status Begin(Manifest plan) {
    const std::string name = FolderName(plan.version());
    const Folder& folder = folders_.emplace_back(Folder{
        .name = name, .path = JoinPath(context_.directory, name), .manifest = std::move(plan)});
    TF_TRY(CreateDirectories(disk_, folder.path));
    return WriteCheckedFile(disk_, folder.PathOf(kPlanFile), EncodeManifest(folder.manifest));
  }

  // History goes first, because it is what a source with a retention window loses first.
  Status Copy(Folder& folder) {
    TF_TRY(CopyHistory(folder));
    if (folder.manifest.snapshot) TF_TRY(CopySnapshot(folder));
    TF_TRY(RemoveHalfWritten(folder));
    TF_TRY(disk_.Rename(folder.PathOf(kPlanFile), folder.PathOf(kManifestFile)));
    TF_TRY(disk_.SyncDirectory(folder.path));
    folder.finished = true;
    return {};
  }

  Status CopyHistory(const Folder& folder) {
    const HistoryRange range{
        .after = folder.history.empty() ? folder.manifest.after : folder.history.back().last,
        .anchor = folder.manifest.newest.header,
        .prove_each = true};
    if (range.after == range.anchor.version) return {};
    session_->pool().Reconsider();
    TF_TRY(LeaseSnapshot(*session_, range.after, range.anchor).status());
    return FetchHistory(*session_, range, [&](const HistoryBatch& batch) {
      const HistoryFile file{.after = batch.parent.version, .last = batch.last().header.version};
      return WriteCheckedFile(disk_, folder.PathOf(file.name()), wire::Encode(batch));
    });
  }

  Status CopySnapshot(const Folder& folder) {
    const Header& header = folder.manifest.snapshot->header;
    session_->HoldLease(header.version);
    TF_ASSIGN(const AnchoredRecords records, FetchRecords(*session_, header.version, header));
    TF_TRY(WriteCheckedFile(disk_, folder.PathOf(kRecordsFile), wire::Encode(records)));
    return FetchChunks(*session_, header, folder.chunks, [&](const Chunk& chunk) {
      return WriteCheckedFile(disk_, folder.PathOf(NameOf(chunk.prefix)), wire::Encode(chunk));
    });
  }

  // A run that resumes may cut its files differently from the one that was interrupted.
  Status RemoveHalfWritten(const Folder& folder) {
    TF_ASSIGN(const std::vector<std::string> files, disk_.List(folder.path));
    for (const std::string& file : files) {
      if (file.ends_with(".new")) TF_TRY(disk_.Remove(folder.PathOf(file)));
    }
    return {};
  }

  const BackupContext& context_;
  Disk& disk_;
  const CreateOptions& options_;
  BackupSession session_;
  Committed newest_;
  std::vector<Folder> folders_;
};

}  // namespace
}  // namespace backup

Result<BackupSummary> CreateBackup(const BackupContext& context, Sources sources,
                                   const CreateOptions& options) {
  return backup::Writer(context, std::move(sources), options).Run();
}

}  // namespace tallyfold
