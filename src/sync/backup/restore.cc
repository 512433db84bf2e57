// Restoring a backup: its snapshot by the code of a sync, then its blocks by the code of a commit.
//
// While it runs, a note in the data directory names the snapshot. The note is how a later run tells
// its own unfinished work, which it continues, from somebody's data, which it asks about.

#include <algorithm>
#include <span>

#include "base/check.h"
#include "disk/files.h"
#include "sync/backup/backup.h"
#include "sync/backup/reader.h"
#include "sync/history_replay.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace backup {
namespace {

constexpr std::string_view kNoteFile = "restore-in-progress";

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

class Restorer {
 public:
  Restorer(const BackupContext& context, const RestoreOptions& options,
           std::span<const Folder> folders, Version version)
      : context_(context),
        disk_(*context.disk),
        options_(options),
        folders_(folders),
        version_(version),
        snapshot_(*folders.front().manifest.snapshot),
        engine_options_(options.engine),
        note_path_(JoinPath(options.engine.directory, kNoteFile)) {}

  Result<Header> Run() {
    TF_TRY(SettleIdentity());
    for (const Folder& folder : folders_) TF_TRY(CheckManifest(context_, folder));
    TF_TRY(MakeWay());

    TF_ASSIGN(const std::unique_ptr<Engine> engine,
              Engine::Open(engine_options_, disk_, *context_.runtime));
    TF_TRY(WriteCheckedFile(disk_, note_path_, EncodeHeader(snapshot_.header)));
    if (engine->phase() != Phase::kLive) TF_TRY(LoadSnapshot(*engine));
    for (const Folder& folder : folders_) TF_TRY(Replay(*engine, folder));
    TF_TRY(RemoveAll(disk_, note_path_));
    return engine->committed()->header;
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

  // What the directory holds that this restore would destroy, if anything.
  Result<std::optional<std::string>> ExistingData() {
    const Result<Inspection> found = InspectDirectory(engine_options_, disk_, *context_.runtime);
    if (found.status().code() == Code::kNotFound) return std::nullopt;
    if (found.status().code() == Code::kCorrupt) return "data that is damaged";
    TF_TRY(found.status());
    const Phase phase = found->recovery.phase;
    if (phase == Phase::kEmpty) return std::nullopt;

    const Result<std::string> note = ReadCheckedFile(disk_, note_path_);
    const bool ours = note.ok() && *note == EncodeHeader(snapshot_.header);
    if (!found->committed) {
      if (ours) return std::nullopt;
      return "an unfinished sync or restore";
    }
    const Version held = found->committed->header.version;
    if (ours && phase == Phase::kLive && snapshot_.header.version <= held && held <= version_) {
      return std::nullopt;
    }
    return fmt::format("a ledger at version {}", Number(held));
  }

  // Data is given up only for a backup that has been read through and found whole.
  Status MakeWay() {
    TF_ASSIGN(const std::optional<std::string> existing, ExistingData());
    if (!existing) return {};
    TF_TRY(disk_.Lock(engine_options_.directory).status());
    TF_TRY(options_.confirm_overwrite(fmt::format("{} holds {}, which the restore would discard",
                                                  engine_options_.directory, *existing)));
    const Folder* previous = nullptr;
    for (const Folder& folder : folders_) {
      TF_TRY(VerifyFolder(context_, folder, std::exchange(previous, &folder)));
    }
    TF_TRY(AnnounceDiscard());
    return DiscardDirectory(engine_options_, disk_, *context_.runtime);
  }

  Status AnnounceDiscard() {
    TF_ASSIGN(const std::unique_ptr<DirectoryLock> lock, disk_.Lock(engine_options_.directory));
    const Result<Inspection> found = InspectDirectory(engine_options_, disk_, *context_.runtime);
    if (found.status().code() == Code::kCorrupt) return {};
    TF_TRY(found.status());
    if (!found->committed || !options_.before_discard) return {};
    return options_.before_discard(*found->committed);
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
  const RestoreOptions& options_;
  const std::span<const Folder> folders_;
  const Version version_;
  const SnapshotHead& snapshot_;
  EngineOptions engine_options_;
  const std::string note_path_;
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
