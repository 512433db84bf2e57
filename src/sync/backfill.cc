#include "sync/backfill.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "disk/files.h"
#include "disk/stoppable_disk.h"
#include "engine/directory/folders.h"
#include "engine/history/at_stake.h"
#include "engine/marker.h"
#include "engine/store_set.h"
#include "sync/history_fetch.h"
#include "sync/snapshot_sync.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

// The first engine, going down from the main one, whose marker is `wanted`. Nothing
// if the attached archives end before one is.
Result<std::optional<std::pair<EngineOptions, OverallMarker>>> FindEngine(
    Disk& disk, EngineOptions options, const std::function<bool(const OverallMarker&)>& wanted) {
  for (;; options = ArchiveOptions(options)) {
    TF_ASSIGN(const MarkerFiles files, MarkerFiles::Read(disk, options.directory));
    if (!files.found()) return std::nullopt;
    if (wanted(*files.found())) return std::pair(std::move(options), *files.found());
    if (files.found()->archive != ArchiveState::kAttached) return std::nullopt;
  }
}

Result<std::uint64_t> BytesIn(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const std::vector<std::string> paths, ListFiles(disk, directory));
  std::uint64_t total_bytes = 0;
  for (const std::string& path : paths) {
    TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(path, OpenMode::kRead));
    TF_ASSIGN(const std::uint64_t size_bytes, file->Size());
    total_bytes += size_bytes;
  }
  return total_bytes;
}

// Rule H4. `room_bytes` counts the unfinished archive's own bytes as well as the free ones, so the
// margin does not shrink as it grows.
std::uint64_t MarginBytes(const Engine& engine, std::uint64_t room_bytes) {
  constexpr std::uint64_t kShare = 10;
  const EngineStatistics statistics = engine.statistics();
  std::uint64_t state_bytes = 0;
  for (std::size_t store = kFirstStateStore; store < statistics.stores.size(); ++store) {
    state_bytes += statistics.stores[store].disk_bytes;
  }
  return std::max((room_bytes + statistics.disk_bytes) / kShare, state_bytes);
}

Status LacksRoom(std::uint64_t needed_bytes) {
  return Error(Code::kDiskFull,
               "it would take the disk space that commits need, and is tried again once {} is free",
               FormatSize(needed_bytes));
}

using Floors = std::set<Version>;

// The floors below `floor` that the sources claim. Each archive costs a copy of the state, so the
// answer of a few sources is taken only if it reaches genesis.
Result<Floors> LowerFloors(SyncSession& session, Version floor) {
  session.pool().Reconsider();
  session.meter().Begin(SyncPhase::kChoosing, std::nullopt);
  const auto reaches_genesis = [](const std::vector<Offer>& offers) {
    return std::ranges::any_of(offers,
                               [](const Offer& offer) { return offer.floor == Version{0}; });
  };
  const SourcePool::Survey survey =
      session.pool().AskForOffers([](const Offer&) { return Status(); }, reaches_genesis);

  Floors floors;
  for (const Offer& offer : survey.offers) {
    if (offer.floor < floor) floors.insert(offer.floor);
  }
  const std::size_t silence_allowed = floors.empty() ? 0 : survey.offers.size() / 2;
  if (session.pool().cancelled() ||
      (!reaches_genesis(survey.offers) && survey.silent > silence_allowed)) {
    return survey.error;
  }
  return floors;
}

struct Goal {
  const BackfillLimits& limits;
  Header anchor;
  ReplayPolicy replay;
  std::function<Status()> check_room;
  std::size_t versions_per_check = 1;
};

// Takes the archive from wherever it is, unless it is empty, up to the anchor.
Status Continue(SyncSession& session, Engine& archive, const Goal& goal) {
  if (const std::optional<Engine::RestoreTarget> target = archive.restore_target()) {
    TF_TRY(RestoreSnapshot(session, archive, *target, goal.check_room));
  }
  const HistoryRange range{
      .after = archive.committed()->header.version, .anchor = goal.anchor, .large_in_turn = true};
  return FetchHistory(session, range, [&](const HistoryBatch& batch) {
    for (std::span rest(batch.versions); !rest.empty();) {
      const auto part = rest.first(std::min(rest.size(), goal.versions_per_check));
      rest = rest.subspan(part.size());
      TF_TRY(goal.check_room());
      std::unique_ptr<Pin> room;
      if (goal.limits.make_room) {
        TF_ASSIGN(room, goal.limits.make_room(part));
      }
      TF_TRY(ReplayHistory(archive, part, goal.replay));
    }
    return goal.check_room();
  });
}

Status StartAt(SyncSession& session, Engine& archive, Version floor, const Goal& goal) {
  session.pool().Reconsider();
  TF_ASSIGN(SnapshotHead head, LeaseSnapshot(session, floor, goal.anchor));
  TF_TRY(archive.BeginRestore(
      {.committed = {.header = head.header}, .frontier = std::move(head.frontier)}));
  return Continue(session, archive, goal);
}

// Whether an archive that cannot go on must wait, and not make way for one from a higher floor. No
// source holds the versions that it has committed, so it may be their only copy (H1).
bool MustWait(const Engine& archive, const Floors& floors) {
  if (const std::optional<Engine::RestoreTarget> target = archive.restore_target()) {
    return *floors.begin() <= target->committed.header.version;
  }
  return archive.committed().has_value();
}

Status Build(SyncSession& session, Engine& archive, const Floors& offered, const Goal& goal) {
  Status status(Code::kPruned, "no source holds the older history");
  if (archive.phase() != Phase::kEmpty) status = Continue(session, archive, goal);
  for (const Version floor : offered) {
    if (status.code() != Code::kPruned) break;
    if (MustWait(archive, offered)) {
      return Error(Code::kUnavailable,
                   "it keeps what it has fetched, and waits for a member that holds the rest");
    }
    status = StartAt(session, archive, floor, goal);
  }
  return status;
}

// The archive may have lain on the disk for days, unread and unscrubbed, so it is read back.
Status BuildAndVerify(SyncSession& session, const EngineOptions& options, Disk& disk,
                      const Floors& offered, const Goal& goal) {
  TF_TRY(goal.check_room());
  {
    TF_ASSIGN(const std::unique_ptr<Engine> archive,
              Engine::Open(options, disk, session.runtime()));
    TF_TRY(Build(session, *archive, offered, goal));
  }
  session.ReleaseLease();
  session.meter().Begin(SyncPhase::kVerifying, goal.anchor.version);
  StoppableDisk stoppable(disk, [&session] { return session.pool().cancelled(); });
  const Status verified = VerifyDirectory(options, stoppable, session.runtime()).status();
  // A check that was cut short says nothing of the archive.
  return verified.ok() || stoppable.Check().ok() ? verified : stoppable.Check();
}

bool HasSoundHolder(const BackfillLimits& limits, Version first, Version last) {
  return !limits.has_sound_holder || limits.has_sound_holder(first, last);
}

// An archive that ends above the floor can never be attached. It is left from before a discard, and
// makes way once the engine has its last version, and a source offers its first.
Status ClearStaleArchive(SyncSession& session, const Engine& engine, Disk& disk,
                         const EngineOptions& archive_options, const Header& last,
                         const Floors& offered, const BackfillLimits& limits) {
  const Result<Header> own = engine.HeaderAt(last.version);
  const bool has_last = own.ok() && *own == last;
  const OlderHistory older = FindOlderHistory(disk, archive_options.directory);
  TF_TRY(older.read);
  if (has_last && older.floor_at_stake >= *offered.begin() &&
      HasSoundHolder(limits, *older.floor_at_stake, *engine.floor())) {
    return DiscardDirectory(archive_options, disk, session.runtime());
  }
  return Error(Code::kUnavailable,
               "{} is left from before a restore or a resync, and may be the only copy of its {} "
               "versions. Move its files away to make room for a new one",
               archive_options.directory, has_last ? "oldest" : "newest");
}

// Rule H1. It asks afresh, since the source may have gone while the archive was being built.
bool MayBeOnlyCopy(SyncSession& session, Disk& disk, const EngineOptions& options,
                   const Header& anchor, const BackfillLimits& limits) {
  const OlderHistory older = FindOlderHistory(disk, options.directory);
  if (!older.read.ok() || older.HasLeftOver()) return true;
  if (!older.HasUnattached()) return false;
  const auto any_holds = [&](const std::vector<Offer>& offers) {
    return std::ranges::any_of(offers, [&](const Offer& offer) {
      return older.IsWithin(offer.floor, offer.newest.header.version);
    });
  };
  session.pool().Reconsider();
  const auto survey = session.pool().AskForOffers([](const Offer&) { return Status(); }, any_holds);
  if (!any_holds(survey.offers)) return true;
  if (!HasSoundHolder(limits, *older.floor_at_stake, *older.floor)) return true;
  if (!older.apart) return false;
  // One that is left from before the ledger went back has another history under the same numbers.
  const Header& last = older.apart->last.header;
  const Result<SnapshotHead> head = LeaseSnapshot(session, last.version, anchor);
  session.ReleaseLease();
  return !head.ok() || head->header != last;
}

Status Attach(SyncSession& session, Engine& engine) {
  TF_TRY(engine.AttachArchive());
  session.meter().Begin(SyncPhase::kIdle, std::nullopt);
  if (const CommitPoint floor = engine.floor()) {
    session.runtime().Log(
        Severity::kInfo,
        fmt::format("sync: history now reaches back to version {}", Number(*floor)));
  }
  return {};
}

}  // namespace

Status Backfill(SyncSession& session, Engine& engine, Disk& disk, const EngineOptions& options,
                const RunExecutor& execute, const BackfillLimits& limits) {
  const CommitPoint floor = engine.floor();
  if (!floor) return Error(Code::kNotReady, "the engine has no version to fill in behind");
  if (options.retained_versions || *floor == Version{0}) return {};
  if (engine.statistics().archive_unopened) return {};

  TF_ASSIGN(const auto lowest, FindEngine(disk, options, [&](const OverallMarker& marker) {
              return marker.floor == *floor;
            }));
  if (!lowest || lowest->second.archive == ArchiveState::kDropped) return {};
  // An earlier attempt failed after its marker had reached the disk.
  if (lowest->second.archive == ArchiveState::kAttached) return Attach(session, engine);
  EngineOptions archive_options = ArchiveOptions(lowest->first);
  archive_options.draft_format = lowest->second.draft_format;
  // An archive that an earlier attempt finished needs no source, and may be the only copy by now.
  const Result<MarkerFiles> begun = MarkerFiles::Read(disk, archive_options.directory);
  const bool finished = begun.ok() && begun->found() && begun->found()->commit_point() == floor;
  Floors offered;
  if (!finished) {
    TF_ASSIGN(offered, LowerFloors(session, *floor));
    if (offered.empty()) return {};
  }
  if (begun.ok() && begun->found() && begun->found()->commit_point() > floor &&
      begun->found()->identity.ledger == options.ledger) {
    TF_TRY(ClearStaleArchive(session, engine, disk, archive_options,
                             begun->found()->committed.header, offered, limits));
  }

  TF_ASSIGN(const Header anchor, engine.HeaderAt(*floor));
  // The archive may have a volume of its own, or share one with some of the stores.
  const std::string& volume = disk.List(archive_options.directory).ok() ? archive_options.directory
                                                                        : lowest->first.directory;
  TF_ASSIGN(std::uint64_t room_bytes, disk.FreeBytes(volume));
  TF_ASSIGN(const std::uint64_t fetched_bytes, BytesIn(disk, archive_options.directory));
  room_bytes += fetched_bytes;
  const std::uint64_t margin_bytes = MarginBytes(engine, room_bytes);
  // What did not fit once would not fit again.
  std::uint64_t* const outgrown_bytes = limits.outgrown_bytes;
  const auto needed_after = [&](std::uint64_t bytes) { return margin_bytes + bytes + bytes / 4; };
  if (outgrown_bytes != nullptr && fetched_bytes == 0 &&
      room_bytes < needed_after(*outgrown_bytes)) {
    return LacksRoom(needed_after(*outgrown_bytes));
  }
  const auto check_room = [&]() -> Status {
    TF_ASSIGN(const std::uint64_t free_bytes, disk.FreeBytes(volume));
    if (finished || free_bytes >= margin_bytes) return {};
    return LacksRoom(margin_bytes);
  };
  // Every version pads a sector in each store, so even a small batch may write a great deal.
  const std::size_t versions_per_check = 1 + margin_bytes / (4 * kStoreCount * kPageBytes);
  const Status built = BuildAndVerify(
      session, archive_options, disk, offered,
      {limits, anchor, {execute, archive_options.memory_bytes}, check_room, versions_per_check});
  const bool must_go = built.code() == Code::kDiskFull || built.code() == Code::kCorrupt;
  if (must_go && MayBeOnlyCopy(session, disk, options, anchor, limits)) {
    return Error(built.code(), "it keeps {}, since no member offers those versions now: {}",
                 archive_options.directory, built.message());
  }
  if (built.code() == Code::kDiskFull) {
    TF_ASSIGN(const std::uint64_t deleted_bytes, AbandonBackfill(disk, options));
    if (outgrown_bytes != nullptr) *outgrown_bytes = deleted_bytes;
    return LacksRoom(needed_after(deleted_bytes));
  }
  // What can be fetched again is not worth a repair: the next attempt starts again.
  if (built.code() == Code::kCorrupt) {
    TF_TRY(DiscardDirectory(archive_options, disk, session.runtime()));
  }
  TF_TRY(built.During("filling in older history"));
  return Attach(session, engine);
}

Result<std::uint64_t> AbandonBackfill(Disk& disk, const EngineOptions& options) {
  if (!disk.List(ArchiveOptions(options).directory).ok()) return std::uint64_t{0};
  TF_ASSIGN(const auto found, FindEngine(disk, options, [](const OverallMarker& marker) {
              return marker.archive == ArchiveState::kNone;
            }));
  if (!found) return std::uint64_t{0};
  const EngineOptions& lowest = found->first;
  // Its size only paces the next attempt, which is no reason to leave the disk full.
  const Result<std::uint64_t> bytes = BytesIn(disk, ArchiveOptions(lowest).directory);
  TF_TRY(RemoveArchive(lowest, disk, options.ledger));
  return bytes.ok() ? *bytes : 0;
}

}  // namespace tallyfold
