// Restoring a backup: its snapshot by the code of a sync, then its blocks by the code of a commit.
//
// The record of the restore (engine/restore_record.h) keeps everyone else off the directory until
// the end. It is also how a later run tells its own unfinished work from somebody's data.
//
//   stopped during            others find       the next run
//   discarding old data       that, or nothing  asks again
//   loading or replaying      no commit point   goes on, or starts over if its work is damaged
//   reading back              no commit point   reads back again
//   removing the record       either            reads back again, or finds a ledger like any other

#include <algorithm>
#include <span>

#include "base/check.h"
#include "disk/files.h"
#include "engine/restore_record.h"
#include "sync/backup/backup.h"
#include "sync/backup/reader.h"
#include "sync/history_replay.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace backup {
namespace {

// How often one run starts over before it blames the disk.
constexpr int kMostFreshStarts = 2;

// The newest snapshot at or below the version, and the backups from there up to it.
Result<std::span<const Folder>> FoldersFor(std::span<const Folder> folders, Version version,
                                           const std::string& directory) {
  const auto last = std::ranges::find_if(
      folders, [&](const Folder& folder) { return folder.manifest.version() >= version; });
  if (last == folders.end()) {
    return Error(Code::kNotFound, "the newest version in {} is {}", directory,
                 Number(folders.back().manifest.version()));
  }
  for (auto first = last;; --first) {
    const Manifest& manifest = first->manifest;
    if (manifest.snapshot && manifest.snapshot->header.version <= version) {
      return std::span<const Folder>(first, std::next(last));
    }
    if (first != folders.begin() && std::prev(first)->manifest.version() == manifest.after)
      continue;
    if (manifest.snapshot) {
      return Error(Code::kNotFound, "{} has no backup of version {}", directory, Number(version));
    }
    return Error(Code::kCorrupt, "{} needs {}, which is missing", first->path,
                 FolderName(manifest.after));
  }
}

// Whether the error may come from bad bytes in the stores, which a fresh start would be rid of.
bool MayBeDamage(const Status& error) {
  return error.code() == Code::kCorrupt || error.code() == Code::kMismatch ||
         error.code() == Code::kIo;
}

// What a directory holds that is not surely this restore's own work.
struct OthersData {
  std::string description;
  std::optional<Committed> committed;
};

class Restorer {
 public:
  Restorer(const BackupContext& context, const RestoreOptions& options,
           std::span<const Folder> folders, Version version)
      : context_(context),
        disk_(*context.disk),
        runtime_(*context.runtime),
        options_(options),
        folders_(folders),
        version_(version),
        snapshot_(*folders.front().manifest.snapshot),
        engine_options_(options.engine),
        directory_(options.engine.directory) {
    engine_options_.within_restore = true;
    // The read-back must find every version that was restored.
    engine_options_.retained_versions.reset();
  }

  Result<Header> Run() {
    TF_TRY(SettleIdentity());
    for (const Folder& folder : folders_) TF_TRY(CheckManifest(context_, folder));
    TF_ASSIGN(const Header header, BackedUpHeader(context_, folders_.back(), version_));
    if (engine_options_.create_directory) TF_TRY(CreateDirectories(disk_, directory_));
    TF_ASSIGN(const std::unique_ptr<DirectoryLock> lock, disk_.Lock(directory_));
    TF_TRY(MakeWay());
    TF_TRY(BuildUntilWhole(header));
    TF_TRY(RemoveRestoreRecord(disk_, directory_));
    return header;
  }

 private:
  // A foreign backup is refused whatever the user agrees to.
  Status SettleIdentity() {
    const Header& backed_up = snapshot_.header;
    const auto check = [&](const Hash& ledger, const Hash& validators) {
      return CheckSameLedger(backed_up, {.ledger = ledger, .validators = validators},
                             folders_.front().path);
    };
    if (engine_options_.ledger != Hash{}) {
      TF_TRY(check(engine_options_.ledger, engine_options_.validators));
    }
    const auto found = ReadIdentity(engine_options_.directory, disk_);
    if (found.ok() && *found) {
      TF_TRY(check((*found)->ledger, (*found)->validators)
                 .During(fmt::format("restoring into {}", engine_options_.directory)));
    }
    engine_options_.ledger = backed_up.ledger;
    engine_options_.validators = backed_up.validators;
    return {};
  }

  // Leaves the directory under a record, and holding nothing but what this restore can go on from.
  Status MakeWay() {
    const Result<RestoreRecord> record = ReadRestoreRecord(disk_, directory_);
    if (record.status().code() == Code::kNewerFormat) return record.status();
    const Result<Inspection> found = InspectDirectory(engine_options_, disk_, runtime_);
    const bool same_start = record.ok() && record->snapshot == snapshot_.header;
    const bool own_work = same_start && record->target;
    if (!found.ok() &&
        !(found.status().code() == Code::kCorrupt || (own_work && MayBeDamage(found.status())))) {
      return found.status();
    }
    if (found.ok() && found->recovery.phase == Phase::kEmpty) return WriteRecord();

    if (!own_work) others_ = DataIn(found);
    const bool resumes = same_start && found.ok() &&
                         (!found->committed || found->committed->header.version <= version_);
    if (!resumes) return StartOver();
    // A killed run may have left the record's name only in a cache.
    return own_work ? WriteRecord() : disk_.SyncDirectory(directory_);
  }

  OthersData DataIn(const Result<Inspection>& found) const {
    if (!found.ok()) return {"data that is damaged"};
    if (!found->committed) return {"an unfinished sync or restore"};
    return {fmt::format("a ledger at version {}", Number(found->committed->header.version)),
            found->committed};
  }

  Status WriteRecord() { return WriteRestoreRecord(disk_, directory_, snapshot_.header, version_); }

  // Data is given up only for a backup that has been read through and found whole.
  Status StartOver() {
    if (others_) TF_TRY(options_.confirm_overwrite(ConsequenceOfDiscarding(*others_)));
    if (!backup_is_whole_) {
      const Folder* previous = nullptr;
      for (const Folder& folder : folders_) {
        TF_TRY(VerifyFolder(context_, folder, std::exchange(previous, &folder)));
      }
      backup_is_whole_ = true;
    }
    if (others_ && others_->committed && options_.before_discard) {
      TF_TRY(options_.before_discard(*others_->committed));
    }
    TF_TRY(DiscardDirectory(engine_options_, disk_, runtime_));
    others_.reset();
    return WriteRecord();
  }

  std::string ConsequenceOfDiscarding(const OthersData& data) const {
    std::string text =
        fmt::format("{} holds {}, which the restore would discard", directory_, data.description);
    if (data.committed && data.committed->header.version > version_) {
      text += fmt::format(
          ". It does not bring back versions {} to {}, which are lost unless "
          "another node or backup holds them",
          Number(Next(version_)), Number(data.committed->header.version));
    }
    return text;
  }

  Status BuildUntilWhole(const Header& wanted) {
    for (int fresh_starts = 0;; ++fresh_starts) {
      Status status = Build();
      if (status.ok()) status = ReadBack(wanted);
      if (!MayBeDamage(status)) return status;
      if (fresh_starts == kMostFreshStarts) {
        return status.During(
            fmt::format("the backup is whole, but {} attempts to restore it into "
                        "{} failed, so check that disk. The last",
                        fresh_starts + 1, directory_));
      }
      // If the backup is at fault this says so, and keeps the work that was done.
      TF_TRY(StartOver());
      runtime_.Log(Severity::kWarning, "restore: starting over, after: " + status.message());
    }
  }

  Status Build() {
    TF_ASSIGN(const std::unique_ptr<Engine> engine, Engine::Open(engine_options_, disk_, runtime_));
    if (engine->phase() != Phase::kLive) TF_TRY(LoadSnapshot(*engine));
    for (const Folder& folder : folders_) TF_TRY(Replay(*engine, folder));
    return {};
  }

  // The engine is closed, so every byte comes from the disk.
  Status ReadBack(const Header& wanted) {
    BackupSession progress = ReadingSession(context_, folders_.back());
    progress->meter().Begin(SyncPhase::kVerifying, version_);
    TF_ASSIGN(const Verification found, VerifyDirectory(engine_options_, disk_, runtime_));
    if (found.committed && found.committed->header == wanted && !found.marker_copy_lost) {
      return {};
    }
    return Error(Code::kCorrupt, "the overall marker of {} does not read back as version {}",
                 directory_, Number(version_));
  }

  Result<std::string> CertificateOf(const Header& header, const AnchorPath& path,
                                    const Folder& folder) const {
    const Committed& anchor = folder.manifest.newest;
    if (header == anchor.header) return anchor.certificate;
    if (header.version == Version{0}) return std::string();
    return context_.confirm_earlier(anchor, path);
  }

  Status LoadSnapshot(Engine& engine) {
    const Folder& folder = folders_.front();
    Engine::RestoreTarget target{.committed = {.header = snapshot_.header},
                                 .frontier = snapshot_.frontier};
    TF_ASSIGN(target.committed.certificate,
              CertificateOf(snapshot_.header, snapshot_.path, folder));
    BackupSession session = ReadingSession(context_, folder);
    return RestoreSnapshot(*session, engine, target);
  }

  Status Replay(Engine& engine, const Folder& folder) {
    const Version start = engine.committed()->header.version;
    const Version end = std::min(version_, folder.manifest.version());
    if (start >= end) return {};
    const ReplayPolicy policy{engine_options_.memory_bytes, [&](const HistoryVersion& version) {
                                return CertificateOf(version.header, version.path, folder);
                              }};
    return ReadHistory(context_, folder, start, end, [&](const HistoryBatch& batch) -> Status {
      const Header tip = engine.committed()->header;
      const std::uint64_t held = Number(tip.version) - Number(batch.parent.version);
      const std::uint64_t wanted = std::min<std::uint64_t>(
          batch.versions.size(), Number(end) - Number(batch.parent.version));
      if (held >= wanted || tip != (held == 0 ? batch.parent : batch.versions[held - 1].header)) {
        return Error(Code::kMismatch, "{} does not continue the history at version {}", folder.path,
                     Number(tip.version));
      }
      return ReplayHistory(engine, std::span(batch.versions).first(wanted).subspan(held), policy);
    });
  }

  const BackupContext& context_;
  Disk& disk_;
  Runtime& runtime_;
  const RestoreOptions& options_;
  const std::span<const Folder> folders_;
  const Version version_;
  const SnapshotHead& snapshot_;
  EngineOptions engine_options_;
  const std::string directory_;
  std::optional<OthersData> others_;
  bool backup_is_whole_ = false;
};

}  // namespace
}  // namespace backup

Result<Header> RestoreBackup(const BackupContext& context, const RestoreOptions& options) {
  TF_ASSIGN(auto folders, backup::ReadFolders(*context.disk, context.directory));
  std::erase_if(folders, [](const backup::Folder& folder) { return !folder.finished; });
  if (folders.empty()) {
    return Error(Code::kNotFound, "{} holds no finished backup", context.directory);
  }
  const Version version = options.version.value_or(folders.back().manifest.version());
  TF_ASSIGN(const auto needed, backup::FoldersFor(folders, version, context.directory));
  return backup::Restorer(context, options, needed, version).Run();
}

}  // namespace tallyfold
