#include "upgrade/import.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "engine/directory/folders.h"
#include "engine/directory/placed_folders.h"
#include "engine/directory/reserve.h"
#include "engine/history/space_margin.h"
#include "sync/engine_source.h"
#include "sync/filler.h"
#include "upgrade/removal.h"

namespace tallyfold {
namespace {

// Whether the engine holds every version from `first` to this header's, and has that header.
bool HoldsUpTo(const Engine& engine, Version first, const Header& last) {
  const auto covers = [&](const VersionSpan& span) {
    return span.first <= first && last.version <= span.last;
  };
  if (std::ranges::none_of(engine.held(), covers)) return false;
  const Result<Header> own = engine.HeaderAt(last.version);
  return own.ok() && *own == last;
}

// Reads the records of one or more versions from `first` on, and gives the last of them.
Result<Version> ReadSome(const Engine& source, Version first, Version last) {
  constexpr std::size_t kRunBytes = 1 << 20;
  TF_ASSIGN(const auto snapshot, source.ReadAt(first));
  auto run = snapshot->RecordsOnward(last, kRunBytes, kRunBytes);
  if (!run.ok()) run = snapshot->RecordsOnward(first, kRunBytes, kRunBytes);
  // A floor may have come without its records.
  if (run.status().code() == Code::kPruned) return first;
  TF_TRY(run.status());
  if (!run->empty()) return run->back().header.version;
  for (std::size_t i = 0; i < snapshot->transaction_count(); ++i)
    TF_TRY(snapshot->RecordsOf(i).status());
  return first;
}

// The runs of two or more versions whose records are whole. A range cannot hold fewer.
Result<std::vector<VersionSpan>> FindWhole(const Engine& source, VersionSpan within,
                                           SyncSession& session) {
  std::vector<VersionSpan> spans;
  for (Version next = within.first; next <= within.last; next = Next(next)) {
    if (session.pool().cancelled()) return Error(Code::kCancelled, "it was cancelled");
    const Result<Version> last = ReadSome(source, next, within.last);
    if (last.status().code() == Code::kCorrupt) continue;
    TF_TRY(last.status());
    if (spans.empty() || Next(spans.back().last) != next) spans.push_back({next, next});
    next = spans.back().last = *last;
  }
  std::erase_if(spans, [](const VersionSpan& span) { return span.first == span.last; });
  return spans;
}

// The engine may have held those versions for years, and lost them unnoticed (H6).
Status ReadBack(Engine& engine, SyncSession& session) {
  using Stage = ReadBackProgress::Stage;
  ReadBackProgress progress;
  for (Duration pause = std::chrono::milliseconds(1); engine.statistics().is_whole();
       pause = std::min<Duration>(2 * pause, std::chrono::milliseconds(100))) {
    if (session.pool().cancelled()) return Error(Code::kCancelled, "it was cancelled");
    TF_ASSIGN(progress, engine.ReadBack(progress.ticket));
    if (progress.stage == Stage::kWhole) return {};
    if (progress.stage == Stage::kFailed) break;
    session.runtime().Sleep(pause);
  }
  // Known damage costs no further pass, so it need not put off the next attempt.
  return Error(engine.statistics().is_whole() ? Code::kCorrupt : Code::kUnavailable,
               "its own files cannot all be read back");
}

bool IsUnchanged(const FoundArchive& a, const FoundArchive& b) {
  if (!a.marker || !b.marker) return !a.marker && !b.marker;
  return a.marker->floor == b.marker->floor &&
         a.marker->committed.header == b.marker->committed.header;
}

EngineOptions OptionsOf(const FoundArchive& archive, const EngineOptions& options) {
  EngineOptions level = ArchiveOptions(options);
  level.directory = archive.directory;
  level.create_directory = false;
  return level;
}

// False if that cannot be told. The archive has a commit point.
bool IsOfAnotherHistory(const Engine& engine, const FoundArchive& archive,
                        const EngineOptions& options, Disk& disk, Runtime& runtime) {
  const Header& last = archive.marker->committed.header;
  if (const Result<Header> own = engine.HeaderAt(last.version); own.ok()) return *own != last;
  const CommitPoint floor = engine.floor();
  if (!floor || *floor > last.version) return false;
  const auto reader = Engine::OpenReadOnly(OptionsOf(archive, options), disk, runtime);
  const Result<Header> archived = reader.ok() ? (*reader)->HeaderAt(*floor) : reader.status();
  const Result<Header> own = engine.HeaderAt(*floor);
  return archived.ok() && own.ok() && *archived != *own;
}

class Importer {
 public:
  Importer(Engine& engine, const EngineOptions& options, Disk& disk, Runtime& runtime,
           const SessionMaker& new_session)
      : engine_(engine),
        options_(options),
        disk_(disk),
        runtime_(runtime),
        new_session_(new_session) {}

  // Succeeds once the archive has nothing that the engine lacks and would retain.
  Status Import(const FoundArchive& archive) {
    if (!archive.marker) return CheckIsGone(archive);
    TF_TRY(CheckIsOwn(archive));
    FollowRetention();
    if (!archive.marker->commit_point() || IsCovered(*archive.marker)) return {};
    const Header& last = archive.marker->committed.header;
    if (const Result<Header> own = engine_.HeaderAt(last.version); own.ok() && *own != last) {
      return OtherHistory(last.version);
    }
    TF_TRY(CopyFrom(archive));
    FollowRetention();
    if (IsCovered(*archive.marker)) return {};
    if (HoldsUpTo(engine_, last.version, last))
      return Error(Code::kCorrupt, "it is damaged, and has given only some of its versions");
    return Error(Code::kUnavailable, "its last version, {}, is {}", Number(last.version),
                 last.version > engine_.statistics().committed
                     ? "above the commit point"
                     : "below a gap that no member has filled");
  }

  // A window is the way out of a full disk, which has no room for the import that would free it.
  Status Prune(const FoundArchive& archive) {
    constexpr Duration kLongestStep = std::chrono::seconds(10);
    if (!options_.retained_versions || !archive.attached || !archive.marker ||
        retained_from_ <= archive.marker->floor || retained_from_ > archive.marker->commit_point())
      return {};
    EngineOptions options = OptionsOf(archive, options_);
    options.retained_versions = Number(archive.marker->version()) - Number(retained_from_) + 1;
    // An engine that lacks its reserve prunes at once, and as far as it may.
    TF_TRY(CheckIsOwn(archive));
    TF_TRY(RemoveFile(disk_, JoinPath(archive.directory, kReserveName)));
    const std::shared_ptr<SyncSession> session = new_session_({});
    TF_ASSIGN(const auto pruning, Engine::Open(std::move(options), disk_, runtime_));
    std::uint64_t bytes = 0;
    for (Time until = Time::max(); runtime_.Now() < until && !session->pool().cancelled();) {
      const std::uint64_t now_bytes = pruning->statistics().disk_bytes;
      if (until == Time::max() || now_bytes < bytes) {
        bytes = now_bytes;
        until = runtime_.Now() + kLongestStep;
      }
      runtime_.Sleep(std::chrono::milliseconds(100));
    }
    return {};
  }

 private:
  // A store may be a link to a volume that is away, or that another directory uses (H6).
  Status CheckIsOwn(const FoundArchive& archive) const {
    const EngineOptions level{.directory = archive.directory};
    TF_TRY(CheckStoreFolders(level, disk_, archive.marker));
    TF_TRY(CheckFoldersAreOwn(level, disk_, archive.marker, FolderUse::kReading));
    return CheckArchiveIsUnused(level, disk_);
  }

  static Status OtherHistory(Version version) {
    return Error(Code::kMismatch,
                 "it is left from before a restore or a resync, and its version {} is of another "
                 "history",
                 Number(version));
  }

  void FollowRetention() {
    const std::vector<VersionSpan> held = engine_.held();
    if (held.empty()) return;
    const std::uint64_t end = Number(held.back().last) + 1;
    retained_from_ = Version{end - std::min(end, options_.retained_versions.value_or(end))};
    // Filling goes upwards, so only pruning leaves a range that joins the next and lacks its start.
    if (options_.retained_bytes && joined_from_ && held.front().first > joined_from_)
      retained_from_ = std::max(retained_from_, held.front().first);
  }

  Status CheckIsGone(const FoundArchive& archive) const {
    const EngineOptions level{.directory = archive.directory};
    if (ArchiveMayBeAway(level, disk_)) {
      return Error(Code::kUnavailable,
                   "it is away: mount its volume, or remove it if that is lost");
    }
    if (!ArchiveHoldsData(level, disk_)) return {};
    return Error(Code::kCorrupt, "its overall marker cannot be read");
  }

  bool IsCovered(const OverallMarker& archived) const {
    return archived.version() < retained_from_ ||
           HoldsUpTo(engine_, std::max(archived.floor, retained_from_), archived.committed.header);
  }

  // An archive can prove its versions only to one that it shares with the engine.
  Status CopyFrom(const FoundArchive& archive) {
    const std::vector<VersionSpan> held = engine_.held();
    const auto above = std::ranges::find_if(held, [&](const VersionSpan& span) {
      return archive.marker->floor < span.first && span.first <= archive.marker->version();
    });
    if (above == held.end()) return {};
    const EngineOptions options = OptionsOf(archive, options_);
    TF_ASSIGN(const Header shared, engine_.HeaderAt(above->first));
    Status copied = [&]() -> Status {
      TF_ASSIGN(const auto source, Engine::OpenReadOnly(options, disk_, runtime_));
      return Fill(*source, shared);
    }();
    if (copied.code() == Code::kCorrupt) copied = MendAndFill(options, shared);
    if (copied.code() == Code::kCorrupt) TF_TRY(FillAroundDamage(options));
    TF_TRY(copied);
    if (HoldsUpTo(engine_, Previous(shared.version), shared))
      joined_from_ = std::max(archive.marker->floor, retained_from_);
    return {};
  }

  std::shared_ptr<SyncSession> SessionOn(const Engine& source) const {
    return new_session_(
        OneSource(std::make_unique<EngineSource>("a reader of the archive", source)));
  }

  Status Fill(const Engine& source, const Header& shared) {
    TF_ASSIGN(const Header archived, source.HeaderAt(shared.version));
    if (archived != shared) return OtherHistory(shared.version);
    const std::shared_ptr<SyncSession> session = SessionOn(source);
    Status filled =
        FillHistory(*session, engine_, {.despite_retention = true, .from = retained_from_});
    // The session may outlast the source, which its renewals would call.
    session->ReleaseLease();
    if (session->pool().cancelled() || source.statistics().is_whole() ||
        HoldsUpTo(engine_, Previous(shared.version), shared))
      return filled;
    return Error(Code::kCorrupt, "it is damaged");
  }

  // Like any engine, it rebuilds what it can from its other stores.
  Status MendAndFill(EngineOptions options, const Header& shared) {
    const EngineStatistics own = engine_.statistics();
    TF_TRY(CheckMargin(disk_, options.directory, MarginBytes(own.disk_bytes, own.stores)));
    TF_TRY(NoteAsArchive(disk_, options.directory));
    std::shared_ptr<SyncSession> session = new_session_({});
    options.should_stop = [&session] { return session->pool().cancelled(); };
    TF_ASSIGN(const auto source, Engine::Open(std::move(options), disk_, runtime_));
    if (Status filled = Fill(*source, shared); filled.code() != Code::kCorrupt) return filled;
    session = new_session_({});
    TF_TRY(source->Repair(nullptr));
    return Fill(*source, shared);
  }

  // Records that cannot be mended cost only their own versions, which stay a gap.
  Status FillAroundDamage(const EngineOptions& options) {
    TF_ASSIGN(const auto source, Engine::OpenReadOnly(options, disk_, runtime_));
    Version first = std::max(*source->floor(), retained_from_);
    for (const VersionSpan& held : engine_.held()) {
      const VersionSpan gap{first, std::min(held.first, source->committed()->header.version)};
      first = std::max(first, held.last);
      TF_ASSIGN(const auto spans, FindWhole(*source, gap, *new_session_({})));
      for (const VersionSpan& span : spans) {
        Status filled = FillSpan(*SessionOn(*source), engine_, span);
        if (filled.code() == Code::kDiskFull || filled.code() == Code::kCancelled) return filled;
      }
    }
    return {};
  }

  Engine& engine_;
  const EngineOptions& options_;
  Disk& disk_;
  Runtime& runtime_;
  const SessionMaker& new_session_;
  Version retained_from_{};
  CommitPoint joined_from_;  // Where the last range that it has completed began.
};

Status ImportAndRemove(Engine& engine, const EngineOptions& options, Disk& disk, Runtime& runtime,
                       const SessionMaker& new_session) {
  TF_TRY(RemoveDroppedArchive(engine, options, disk));
  TF_ASSIGN(const std::vector<FoundArchive> archives, FindArchives(disk, options.directory));
  if (archives.empty()) return {};
  const Identity identity{options.ledger, options.validators};
  if (!engine.committed())
    return Error(Code::kNotReady, "the engine has no version to import behind");
  TF_TRY(CheckArchivesAreOwn(archives, identity));

  Importer importer(engine, options, disk, runtime, new_session);
  Status obstacle;
  for (const FoundArchive& archive : archives) {
    const Status imported = importer.Import(archive);
    if (imported.ok()) continue;
    Status kept = Error(imported.code(), "it keeps {}, and cannot import it now: {}",
                        archive.directory, imported.message());
    if (obstacle.ok() || kept.code() == Code::kCancelled) obstacle = std::move(kept);
    // Those within a damaged one may be whole.
    if (imported.code() != Code::kCorrupt) break;
  }
  if (obstacle.code() == Code::kDiskFull) {
    for (const FoundArchive& archive : archives) std::ignore = importer.Prune(archive);
  }
  TF_TRY(obstacle);
  if (const Status read = ReadBack(engine, *new_session({})); !read.ok()) {
    return Error(read.code(), "it keeps {} for now: {}", archives.front().directory,
                 read.message());
  }
  // That may have taken hours, in which a volume has been mounted.
  TF_ASSIGN(const std::vector<FoundArchive> now, FindArchives(disk, options.directory));
  if (!std::ranges::equal(archives, now, IsUnchanged)) {
    return Error(Code::kUnavailable, "{} changed during its import", archives.front().directory);
  }
  if (!now.back().marker) TF_TRY(importer.Import(now.back()));
  TF_TRY(archives.front().attached ? DropAttachedArchive(engine, options, disk)
                                   : RemoveArchive(options, disk, identity));
  runtime.Log(Severity::kInfo,
              fmt::format("sync: {} is no longer needed", archives.front().directory));
  return {};
}

}  // namespace

Status ImportArchives(Engine& engine, const EngineOptions& options, Disk& disk, Runtime& runtime,
                      const SessionMaker& new_session) {
  std::ignore = NoteArchives(disk, options.directory);  // One with no note is only left alone.
  AwaitArchives(engine, options, disk, runtime);
  Status imported = ImportAndRemove(engine, options, disk, runtime, new_session);
  AwaitArchives(engine, options, disk, runtime);
  return imported;
}

void AwaitArchives(Engine& engine, const EngineOptions& options, Disk& disk, Runtime& runtime) {
  const auto archives = FindArchives(disk, options.directory);
  if (!archives.ok()) return;
  const std::vector<VersionSpan> held = engine.held();
  std::vector<VersionSpan> awaited;
  for (const FoundArchive& archive : *archives) {
    const std::optional<OverallMarker>& marker = archive.marker;
    if (!marker || !marker->commit_point() ||
        marker->identity != Identity{options.ledger, options.validators})
      continue;
    if ((held.empty() || marker->floor < held.back().first) &&
        !IsOfAnotherHistory(engine, archive, options, disk, runtime))
      awaited.push_back({marker->floor, marker->version()});
  }
  engine.AwaitImport(std::move(awaited));
}

}  // namespace tallyfold
