#include "sync/backup/restorer.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/allocator.h"
#include "base/check.h"
#include "disk/files.h"
#include "disk/guarded_disk.h"
#include "engine/directory/folders.h"
#include "engine/directory/placed_folders.h"
#include "engine/directory/reserve.h"
#include "engine/directory/restore_record.h"
#include "engine/history/set_aside.h"
#include "engine/recovery.h"
#include "sync/backup/large_files.h"
#include "sync/backup/reader.h"
#include "sync/backup/unsaved.h"
#include "sync/history_replay.h"
#include "tallyfold/directory.h"
#include "upgrade/archives.h"

namespace tallyfold::backup {
namespace {

// How often one run starts over with a backup that is whole, before it blames the disk.
constexpr int kMostFreshStarts = 2;

// Whether the error may come from bad bytes, which a fresh start or another route would be rid of.
bool MayBeDamage(const Status& error) {
  return error.code() == Code::kCorrupt || error.code() == Code::kMismatch ||
         error.code() == Code::kIo;
}

// What a directory holds that this restore may not discard unasked.
struct OthersData {
  std::string description;
  std::optional<Committed> committed;
  Version floor{};
  bool is_unreadable = false;
  bool is_restore = false;  // An unfinished one, so no node has added to it.
  bool has_record = false;
};

OthersData DataIn(const Result<Inspection>& found) {
  if (!found.ok()) return {.description = "data that is damaged", .is_unreadable = true};
  if (!found->committed) return {"an unfinished sync or restore"};
  return {fmt::format("a ledger at version {}", Number(found->committed->header.version)),
          found->committed, *found->floor_on_disk};
}

class Restorer {
 public:
  Restorer(const BackupContext& context, const RestoreOptions& options, std::span<Folder> folders,
           Route route)
      : context_(context),
        disk_(*context.disk),
        runtime_(*context.runtime),
        options_(options),
        folders_(folders),
        version_(route.version()),
        route_(std::move(route)),
        engine_options_(options.engine),
        directory_(options.engine.directory) {
    engine_options_.within_restore = true;
    // The read-back must find every version that was restored.
    engine_options_.retained_versions.reset();
    engine_options_.retained_bytes.reset();
    engine_options_.oldest_wanted = nullptr;
  }

  Result<Restored> Run(Restored restored) {
    TF_TRY(SettleIdentity());
    TF_TRY(MakeRoomForRoute());
    TF_TRY(HoldFolders());
    const Status status = Restore(restored);
    TF_TRY(disk_.Check());
    TF_TRY(status);
    return restored;
  }

 private:
  // A large version is copied several times in a moment. The engine's cache gives way to it.
  Status MakeRoomForRoute() {
    TF_ASSIGN(const std::uint64_t room_bytes, RoomToProve(context_, route_));
    const std::uint64_t all_bytes = options_.engine.memory_bytes;
    engine_options_.memory_bytes = all_bytes - std::min(room_bytes, all_bytes / 4 * 3);
    if (NeedsEagerPurging(context_, room_bytes)) purging_.emplace();
    return {};
  }

  // The engine is opened and closed several times, and must find the same folders each time (H7).
  Status HoldFolders() {
    if (engine_options_.create_directory) TF_TRY(CreateDirectories(disk_, directory_));
    TF_ASSIGN(locks_.emplace_back(), disk_.Hold(directory_));
    // Until now, another ledger could have taken the directory's place.
    TF_TRY(SettleIdentity());
    for (const auto& [store, volume] : engine_options_.store_directories) {
      if (!disk_.List(volume).ok()) continue;
      TF_ASSIGN(locks_.emplace_back(), disk_.Watch(volume));
    }
    // MakeWay reports a marker that cannot be read.
    const Result<MarkerFiles> marker = MarkerFiles::Read(disk_, directory_);
    const std::optional<OverallMarker> found = marker.ok() ? marker->found() : std::nullopt;
    // The discard would refuse a missing folder too, but only after the record has hidden the data.
    TF_TRY(CheckStoreFolders(engine_options_, disk_, found));
    TF_ASSIGN(placed_locks_, HoldPlacedFolders(engine_options_, disk_, found));
    return WatchStoreFolders();
  }

  Status WatchStoreFolders() {
    for (const std::string& store : StoreNames()) {
      const std::string folder = StoreFolderOf(engine_options_, store);
      if (store_watches_[store] != nullptr || !disk_.List(folder).ok()) continue;
      TF_ASSIGN(store_watches_[store], disk_.Watch(folder));
    }
    return {};
  }

  Status Restore(Restored& restored) {
    const Status made = MakeWay();
    Result<Header> built = made.ok() ? BuildUntilWhole() : made;
    if (built.status().code() == Code::kDiskFull && holds_only_own_work_) {
      TF_ASSIGN(const bool has_more_room, GiveUpWhatIsBackedUp());
      if (has_more_room) built = BuildUntilWhole();
    }
    TF_ASSIGN(restored.header, built);
    TF_TRY(disk_.Check());
    if (options_.before_finish) TF_TRY(options_.before_finish(restored));
    return RemoveRestoreRecord(disk_, directory_);
  }

  const Header& first_header() const { return route_.snapshot().header; }

  // A foreign backup is refused whatever the user agrees to.
  Status SettleIdentity() {
    const Identity backed_up = route_.start->manifest->identity();
    const auto check = [&](const Identity& expected) {
      return CheckSameLedger(backed_up, expected, route_.start->path);
    };
    if (engine_options_.ledger != Hash{}) {
      TF_TRY(check({engine_options_.ledger, engine_options_.validators}));
    }
    const auto found = ReadIdentity(directory_, disk_);
    if (found.ok() && *found) {
      TF_TRY(check(**found).During(fmt::format("restoring into {}", directory_)));
    }
    engine_options_.ledger = backed_up.ledger;
    engine_options_.validators = backed_up.validators;
    return {};
  }

  // Leaves the directory under a record, and holding nothing but what this restore can go on from.
  Status MakeWay() {
    const Result<RestoreRecord> record = ReadRestoreRecord(disk_, directory_);
    if (record.status().code() == Code::kNewerFormat) return record.status();
    const bool own_work = record.ok() && record->target && *record->target <= version_;
    const Result<Inspection> found = InspectDirectory(engine_options_, disk_, runtime_);
    const bool replaceable = found.ok() || found.status().code() == Code::kCorrupt ||
                             (own_work && MayBeDamage(found.status()));
    if (!replaceable) return found.status();
    const bool is_empty = found.ok() && found->recovery.phase == Phase::kEmpty;
    holds_only_own_work_ = own_work || is_empty;
    if (is_empty) return WriteRecord();

    if (!own_work) {
      others_ = DataIn(found);
      others_->is_restore = record.ok() && record->target;
      others_->has_record = record.status().code() != Code::kNotFound;
    }
    const auto can_go_on = [&] {
      return record.ok() && record->snapshot == first_header() && found.ok() &&
             (!found->committed || found->committed->header.version <= version_);
    };
    // The earlier run may have had to take another route.
    if (own_work && !can_go_on()) TF_TRY(ProveRoute());
    if (!can_go_on()) return StartOver();
    // A killed run may have left the record's name only in a cache.
    return own_work && record->target != version_ ? WriteRecord() : disk_.SyncDirectory(directory_);
  }

  // One bad write costs only time here, as it does in the stores.
  Status WriteRecord() {
    const auto write = [&] {
      return WriteRestoreRecord(disk_, directory_, first_header(), version_);
    };
    const Status written = write();
    return written.code() == Code::kIo ? write() : written;
  }

  // Leaves a route whose files have all been read through and found whole.
  Status ProveRoute() {
    while (!route_is_whole_) {
      Status proved = CheckRoute(context_, route_);
      route_is_whole_ = proved.ok();
      if (route_is_whole_) break;
      Result<Route> other = FindRoute(folders_, version_);
      if (!other.ok()) return proved;
      runtime_.Log(Severity::kWarning, "restore: doing without: " + proved.message());
      route_ = *std::move(other);
      TF_TRY(MakeRoomForRoute());
    }
    return {};
  }

  // Data is given up only for a backup that is whole.
  Status StartOver() {
    TF_TRY(CheckArchivesArePresent(disk_, directory_, EmptyVolume::kIsNew));
    if (others_) TF_TRY(AskToGiveUp(options_, ConsequenceOfDiscarding(*others_)));
    TF_TRY(ProveRoute());
    if (others_) TF_TRY(CheckUnsaved(*others_));
    if (options_.check_unsaved) {
      TF_TRY(CheckArchivesArePresent(disk_, directory_, EmptyVolume::kMayBeAway));
    }
    TF_TRY(disk_.Check());
    if (others_) TF_TRY(PrepareToDiscard(*others_));
    std::ignore = NoteArchives(disk_, directory_);  // One with no note is only left alone.
    TF_TRY(others_ && !others_->is_restore ? SetAside(*others_)
                                           : DiscardDirectory(engine_options_, disk_, runtime_));
    others_.reset();
    holds_only_own_work_ = true;
    return WriteRecord();
  }

  // A full disk may cost only versions that a backup or a peer has been shown to hold.
  Status SetAside(const OthersData& data) {
    Status status = DiscardDirectory(
        engine_options_, disk_, runtime_,
        options_.check_unsaved ? Keeping::kWhatCanBeSealed : Keeping::kWhatIsWhole);
    if (status.code() == Code::kDiskFull && !options_.check_unsaved) {
      const Result<std::vector<Unsaved>> unsaved = UnsavedOf(data);
      status =
          unsaved.ok() && unsaved->empty()
              ? DiscardDirectory(engine_options_, disk_, runtime_, Keeping::kWhatCanBeSealed)
              : Error(Code::kDiskFull,
                      "{}. Free some space, or add them to the backups with `backup create --data`",
                      status.message());
    }
    if (status.ok() || data.has_record) return status;
    // The data may be used again if it is still whole.
    const Result<Inspection> left = InspectDirectory(engine_options_, disk_, runtime_);
    if (left.ok() && left->recovery.phase == Phase::kLive && status.code() == Code::kDiskFull)
      std::ignore = RemoveRestoreRecord(disk_, directory_);
    return status;
  }

  // Starts over without the history that is set aside and that this route brings back, if there is
  // any. Says whether there was.
  Result<bool> GiveUpWhatIsBackedUp() {
    TF_ASSIGN(const MarkerFiles files, MarkerFiles::Read(disk_, directory_));
    if (!files.found() || files.found()->set_aside.empty()) return false;
    TF_TRY(ProveRoute());
    const auto header_at = [&](Version version) {
      const auto leg = std::ranges::lower_bound(route_.legs, version, {}, &Leg::last);
      return BackedUpHeader(
          context_, version == first_header().version ? *route_.start : *leg->folder, version);
    };
    const GiveUp give_up = [&](const Site& site, OverallMarker& marker) {
      return GiveUpCopied(site, {{first_header().version, version_}, header_at}, marker);
    };
    OverallMarker left = *files.found();
    TF_TRY(give_up(Site(engine_options_, disk_, runtime_), left));
    if (left.set_aside == files.found()->set_aside) return false;
    runtime_.Log(Severity::kWarning, fmt::format("restore: the disk is full, so it starts over "
                                                 "without its old copy of versions {} to {}",
                                                 Number(first_header().version), Number(version_)));
    TF_TRY(GiveUpInDirectory(engine_options_, disk_, runtime_, give_up));
    TF_TRY(WriteRecord());
    return true;
  }

  // The record comes before any change, so that no node starts on what a kill leaves of the data.
  Status PrepareToDiscard(const OthersData& data) {
    const auto prepare = [&]() -> Status {
      if (!data.is_restore) TF_TRY(WriteEmptyRestoreRecord(disk_, directory_));
      if (!data.committed || !options_.before_discard) return {};
      return options_.before_discard(*data.committed);
    };
    Status status = prepare();
    if (status.code() == Code::kDiskFull) {
      status = RemoveFile(disk_, JoinPath(directory_, kReserveName));
      if (status.ok()) status = prepare();
    }
    // The data is still whole, and may be used again.
    if (!status.ok() && !data.has_record) std::ignore = RemoveRestoreRecord(disk_, directory_);
    return status;
  }

  Status CheckUnsaved(const OthersData& data) {
    if (!options_.check_unsaved || data.is_restore) return {};
    if (data.is_unreadable) return options_.check_unsaved({Unsaved::Kind::kUnknown});
    TF_ASSIGN(const std::vector<Unsaved> ranges, UnsavedOf(data));
    for (const Unsaved& range : ranges) TF_TRY(options_.check_unsaved(range));
    return {};
  }

  Result<std::vector<Unsaved>> UnsavedOf(const OthersData& data) {
    if (!data.committed) return std::vector<Unsaved>();
    const auto held = Engine::OpenReadOnly(engine_options_, disk_, runtime_);
    const auto header_at = [&](Version version) -> Result<Header> {
      TF_TRY(held.status());
      return (*held)->HeaderAt(version);
    };
    return FindUnsaved(context_, folders_,
                       {.floor = data.floor,
                        .newest = data.committed->header,
                        .header_at = header_at,
                        .snapshot = first_header().version,
                        .version = version_,
                        .gives_up_later = options_.go_back});
  }

  std::string ConsequenceOfDiscarding(const OthersData& data) const {
    std::string text =
        fmt::format("{} holds {}, which the restore would discard", directory_, data.description);
    if (!data.committed) return text;
    std::vector<std::string> lost;
    const auto lose = [&](Version first, Version last) {
      if (first <= last) lost.push_back(fmt::format("{} to {}", Number(first), Number(last)));
    };
    const Version held = data.committed->header.version;
    const Version start = first_header().version;
    if (start > data.floor) lose(data.floor, std::min(held, Previous(start)));
    lose(std::max(data.floor, Next(version_)), held);
    if (lost.empty()) return text;
    return fmt::format(
        "{}. It does not bring back versions {}, which are lost unless another node or backup "
        "holds them",
        text, fmt::join(lost, " and "));
  }

  Result<Header> BuildUntilWhole() {
    for (int fresh_starts = 0;; ++fresh_starts) {
      const Status built = Build();
      Result<Header> header = built.ok() ? ReadBack() : built;
      if (header.ok() || !MayBeDamage(header.status())) return header;
      if (fresh_starts == kMostFreshStarts) {
        return header.status().During(
            fmt::format("the backup is whole, but {} attempts to restore it into {} failed, so "
                        "check that disk. The last",
                        fresh_starts + 1, directory_));
      }
      // If the backups are at fault this says so, and keeps the work that was done.
      TF_TRY(StartOver());
      runtime_.Log(Severity::kWarning,
                   "restore: starting over, after: " + header.status().message());
    }
  }

  Status Build() {
    TF_ASSIGN(const std::unique_ptr<Engine> engine, Engine::Open(engine_options_, disk_, runtime_));
    TF_TRY(WatchStoreFolders());
    if (engine->phase() != Phase::kLive) TF_TRY(LoadSnapshot(*engine));
    const Manifest& first = *route_.start->manifest;
    if (first.genesis && first_header().version > Version{0}) {
      TF_TRY(
          engine->KeepOpening({first.genesis->header, first.newest.header, first.genesis->path}));
    }
    for (const Leg& leg : route_.legs) TF_TRY(Replay(*engine, leg));
    return {};
  }

  // The engine is closed, so every byte comes from the disk.
  Result<Header> ReadBack() {
    BackupSession progress = ReadingSession(context_, route_.end());
    progress->meter().Begin(SyncPhase::kVerifying, version_);
    TF_ASSIGN(const Header wanted, BackedUpHeader(context_, route_.end(), version_));
    TF_ASSIGN(const Verification found, VerifyDirectory(engine_options_, disk_, runtime_));
    if (found.committed && found.committed->header == wanted && !found.marker_copy_lost) {
      return wanted;
    }
    return Error(Code::kCorrupt, "the overall marker of {} does not read back as version {}",
                 directory_, Number(version_));
  }

  // A version's own certificate is taken if any backup has it, since it tells of no later version.
  Result<std::string> CertificateOf(const Header& header, const AnchorPath& path,
                                    const Folder& folder) const {
    for (const Folder& other :
         std::ranges::equal_range(folders_, header.version, {}, &Folder::version)) {
      if (other.manifest && other.manifest->newest.header == header &&
          HasOwnCertificate(context_, *other.manifest)) {
        return other.manifest->newest.certificate;
      }
    }
    if (header == folder.manifest->newest.header) return folder.manifest->newest.certificate;
    if (header.version == Version{0} || folder.manifest->newest.certificate.empty())
      return std::string();
    return context_.confirm_earlier(folder.manifest->newest, header, path);
  }

  Status LoadSnapshot(Engine& engine) {
    const SnapshotHead& head = route_.snapshot();
    Engine::RestoreTarget target{.committed = {.header = head.header}, .frontier = head.frontier};
    TF_ASSIGN(target.committed.certificate, CertificateOf(head.header, head.path, *route_.start));
    BackupSession session = ReadingSession(context_, *route_.start);
    return RestoreSnapshot(*session, engine, target);
  }

  Status Replay(Engine& engine, const Leg& leg) {
    const Folder& folder = *leg.folder;
    const Version start = engine.committed()->header.version;
    if (start >= leg.last) return {};
    const ReplayPolicy policy{context_.execute, engine_options_.memory_bytes,
                              [&](const HistoryVersion& version) {
                                return CertificateOf(version.header, version.path, folder);
                              }};
    return ReadHistory(context_, folder, start, leg.last, [&](const HistoryBatch& batch) -> Status {
      const Header tip = engine.committed()->header;
      const std::uint64_t held = Number(tip.version) - Number(batch.parent.version);
      const std::uint64_t wanted = std::min<std::uint64_t>(
          batch.versions.size(), Number(leg.last) - Number(batch.parent.version));
      if (held >= wanted || tip != (held == 0 ? batch.parent : batch.versions[held - 1].header)) {
        return Error(Code::kMismatch, "{} does not continue the history at version {}", folder.path,
                     Number(tip.version));
      }
      // The logs of a packed file's versions may not all fit.
      for (std::uint64_t done = held; done < wanted; done += kMaxBatchVersions) {
        const std::uint64_t count = std::min<std::uint64_t>(wanted - done, kMaxBatchVersions);
        TF_TRY(ReplayHistory(engine, std::span(batch.versions).subspan(done, count), policy));
        TF_TRY(SealIfShortOfRoom(engine));
      }
      return {};
    });
  }

  // A replay outruns the sealer, and logs take many times the room of sealed files.
  Status SealIfShortOfRoom(Engine& engine) {
    TF_ASSIGN(const std::uint64_t free_bytes, disk_.FreeBytes(directory_));
    if (free_bytes >= 2 * engine.statistics().sealed.log_bytes) return {};
    const Status sealed = engine.Compact();
    return sealed.code() == Code::kNotReady || sealed.code() == Code::kDiskFull ? Status() : sealed;
  }

  const BackupContext& context_;
  GuardedDisk disk_;  // For the data directory.
  Runtime& runtime_;
  const RestoreOptions& options_;
  const std::span<Folder> folders_;
  const Version version_;
  Route route_;
  bool route_is_whole_ = false;
  EngineOptions engine_options_;
  const std::string directory_;
  FolderLocks locks_;
  FolderLocks placed_locks_;
  std::map<std::string, std::unique_ptr<DirectoryLock>> store_watches_;
  std::optional<OthersData> others_;
  bool holds_only_own_work_ = false;
  std::optional<EagerPurging> purging_;
};

}  // namespace

Status AskToGiveUp(const RestoreOptions& options, const std::string& consequence) {
  return options.confirm_overwrite ? options.confirm_overwrite(consequence)
                                   : Status(Code::kExists, consequence);
}

Result<Restored> RestoreVersion(const BackupContext& context, const RestoreOptions& options,
                                std::span<Folder> folders, Version version, Restored restored) {
  TF_ASSIGN(Route route, FindRoute(folders, version));
  return Restorer(context, options, folders, std::move(route)).Run(std::move(restored));
}

}  // namespace tallyfold::backup
