#include "sync/backfill.h"

#include <algorithm>
#include <atomic>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <utility>

#include "base/check.h"
#include "disk/stoppable_disk.h"
#include "engine/directory/folders.h"
#include "engine/history/archive.h"
#include "engine/history/at_stake.h"
#include "engine/history/space_margin.h"
#include "engine/marker.h"
#include "engine/store_set.h"
#include "sync/history_fetch.h"
#include "sync/peer_repair.h"
#include "sync/snapshot_sync.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

constexpr std::string_view kWayOut = "`tallyfold history drop` deletes it";
// A shorter archive is not worth the files and checkpoints.
constexpr std::uint64_t kLeastCompactedVersions = 400;

// The main engine or the attached archive that has this floor.
Result<std::optional<std::pair<EngineOptions, OverallMarker>>> FindEngine(Disk& disk,
                                                                          EngineOptions options,
                                                                          Version floor) {
  for (;; options = ArchiveOptions(options)) {
    TF_ASSIGN(const MarkerFiles files, MarkerFiles::Read(disk, options.directory));
    if (!files.found()) return std::nullopt;
    if (files.found()->floor == floor) return std::pair(std::move(options), *files.found());
    if (files.found()->archive != ArchiveState::kAttached) return std::nullopt;
  }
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
  if (archive.committed()->header == goal.anchor) return {};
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

Status Waits() {
  return Error(Code::kUnavailable,
               "it keeps what it has fetched, and waits for a member that holds the rest. If none "
               "ever will, {}",
               kWayOut);
}

// After the ledger has gone back, the same numbers may stand for another history. kPruned if no
// source can tell.
Result<bool> IsAncestor(SyncSession& session, const Header& header, const Header& anchor) {
  if (header.version >= anchor.version) return header == anchor;
  session.pool().Reconsider();
  TF_ASSIGN(const SnapshotHead head, LeaseSnapshot(session, header.version, anchor));
  return head.header == header;
}

// For an archive that has committed `last`. Nothing is written to one that fails this.
Status CheckLeadsToFloor(SyncSession& session, const std::string& directory, const Header& last,
                         const Header& anchor) {
  const Result<bool> leads = IsAncestor(session, last, anchor);
  if (leads.status().code() == Code::kPruned) return Waits();
  if (!leads.ok() || *leads) return leads.status();
  return Error(Code::kMismatch,
               "{} is left from before a restore or a resync, and its last version, {}, is {}. To "
               "make room for a new one, move its files away, or {}",
               directory, Number(last.version),
               last.version > anchor.version ? "above the node's floor" : "of another history",
               kWayOut);
}

// Only an unfinished snapshot makes way for another, since it holds no version (H1).
Status Build(SyncSession& session, Engine& archive, const Floors& offered, const Goal& goal) {
  if (archive.committed()) {
    const Status continued = Continue(session, archive, goal);
    return continued.code() == Code::kPruned ? Waits() : continued;
  }
  Status status(Code::kPruned, "no source holds the older history");
  if (const std::optional<Engine::RestoreTarget> target = archive.restore_target()) {
    const Header& begun = target->committed.header;
    const Result<bool> leads = IsAncestor(session, begun, goal.anchor);
    if (!leads.ok() || *leads)
      status = leads.ok() ? Continue(session, archive, goal) : leads.status();
  }
  for (const Version floor : offered) {
    if (status.code() != Code::kPruned) break;
    const std::optional<Engine::RestoreTarget> target = archive.restore_target();
    const bool is_offered = target && *offered.begin() <= target->committed.header.version;
    if (archive.committed() || (is_offered && floor != *offered.begin())) return Waits();
    status = StartAt(session, archive, floor, goal);
  }
  return status;
}

// An attached archive never changes, so this is the last chance to shorten its logs. If that fails,
// it is whole all the same.
Status BuildAndCompact(SyncSession& session, const EngineOptions& options, Disk& disk,
                       const Floors& offered, const Goal& goal) {
  std::atomic<bool> is_built = false;
  StoppableDisk stoppable(disk, [&] { return is_built && session.pool().cancelled(); });
  TF_ASSIGN(const std::unique_ptr<Engine> archive,
            Engine::Open(options, stoppable, session.runtime()));
  TF_TRY(Build(session, *archive, offered, goal));
  session.ReleaseLease();
  session.meter().Begin(SyncPhase::kVerifying, goal.anchor.version);
  is_built = true;
  const Version first = archive->floor().value_or(goal.anchor.version);
  if (Number(goal.anchor.version) - Number(first) >= kLeastCompactedVersions)
    static_cast<void>(archive->Compact());
  return stoppable.Check();
}

// The archive may have lain on the disk for days, unread and unscrubbed, so it is read back.
Status BuildAndVerify(SyncSession& session, const EngineOptions& options, Disk& disk,
                      const Floors& offered, const Goal& goal) {
  TF_TRY(BuildAndCompact(session, options, disk, offered, goal));
  StoppableDisk stoppable(disk, [&session] { return session.pool().cancelled(); });
  const Status verified = VerifyDirectory(options, stoppable, session.runtime()).status();
  // A check that was cut short says nothing of the archive.
  return verified.ok() || stoppable.Check().ok() ? verified : stoppable.Check();
}

// Has the scrub list what is damaged. It stops at the first that it finds.
Status FindDamage(SyncSession& session, Engine& archive) {
  constexpr Duration kPause = std::chrono::milliseconds(50);
  for (ReadBackProgress progress; archive.phase() == Phase::kLive;
       session.runtime().Sleep(kPause)) {
    if (session.pool().cancelled()) return Error(Code::kCancelled, "the repair was cancelled");
    TF_ASSIGN(progress, archive.ReadBack(progress.ticket));
    if (progress.stage != ReadBackProgress::Stage::kUnderWay) break;
  }
  return {};
}

// Repairs an archive like any engine, from its own stores and from the sources.
Status Mend(SyncSession& session, EngineOptions options, Disk& disk, const Goal& goal) {
  constexpr int kMostRepairs = 8;
  // Markers alone hold no version.
  if (!ArchiveHoldsData(options, disk)) return DiscardDirectory(options, disk, session.runtime());
  TF_TRY(goal.check_room());
  options.await_repair = true;
  options.should_stop = [&session] { return session.pool().cancelled(); };
  TF_ASSIGN(const std::unique_ptr<Engine> archive, Engine::Open(options, disk, session.runtime()));
  PeerRepair sources(session, goal.anchor);
  RepairWithinRoom peers(sources, goal.check_room);
  for (int repairs = 0; repairs < kMostRepairs; ++repairs) {
    TF_TRY(FindDamage(session, *archive));
    if (archive->statistics().is_whole()) break;
    if (!archive->statistics().damage.empty()) TF_TRY(archive->Repair(&peers));
    if (!archive->statistics().lost_history.empty()) {
      TF_TRY(archive->FetchLostHistory(peers));
      // It waits for the sealer to put the files in place.
      static_cast<void>(archive->Compact());
    }
    // What a repair leaves, no source holds.
    if (!archive->statistics().is_whole()) break;
  }
  return {};
}

Status BuildWhole(SyncSession& session, const EngineOptions& options, Disk& disk,
                  const Floors& offered, const Goal& goal) {
  // An archive inside it that has gone shows as a mismatch.
  const auto is_damage = [](const Status& status) {
    return status.code() == Code::kCorrupt || status.code() == Code::kMismatch;
  };
  Status built = BuildAndVerify(session, options, disk, offered, goal);
  if (!is_damage(built)) return built;
  const Status mended = Mend(session, options, disk, goal);
  if (session.pool().cancelled() || mended.code() == Code::kDiskFull) TF_TRY(mended);
  if (mended.ok()) built = BuildAndVerify(session, options, disk, offered, goal);
  if (!is_damage(built)) return built;
  return Error(Code::kCorrupt, "it keeps {}, which cannot be mended now ({}). To start afresh, {}",
               options.directory, (mended.ok() ? built : mended).message(), kWayOut);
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
  if (options.prunes() || *floor == Version{0}) return {};
  if (engine.statistics().archive_unopened) return {};

  TF_ASSIGN(const auto lowest, FindEngine(disk, options, *floor));
  if (!lowest || lowest->second.archive == ArchiveState::kDropped) return {};
  // An earlier attempt failed after its marker had reached the disk.
  if (lowest->second.archive == ArchiveState::kAttached) return Attach(session, engine);
  EngineOptions archive_options = ArchiveOptions(lowest->first);
  const std::string& directory = archive_options.directory;
  if (disk.List(directory).status().code() == Code::kInvalid) {
    return Error(Code::kInvalid, "{} is a file, and is in the way of the older history: move it",
                 directory);
  }
  TF_ASSIGN(const MarkerFiles begun, MarkerFiles::Read(disk, directory));
  const CommitPoint last = begun.found() ? begun.found()->commit_point() : std::nullopt;
  // An archive that an earlier attempt finished needs no source, and may be the only copy by now.
  const bool finished = last == floor;
  Floors offered;
  if (last < floor) {
    TF_ASSIGN(offered, LowerFloors(session, *floor));
    if (offered.empty()) return {};
  }
  TF_ASSIGN(const Header anchor, engine.HeaderAt(*floor));
  if (begun.found()) {
    TF_TRY(CheckIdentity(directory, *begun.found(), {options.ledger, options.validators}));
  }

  // The archive may have a volume of its own, or share one with some of the stores.
  const std::string& volume = disk.List(archive_options.directory).ok() ? archive_options.directory
                                                                        : lowest->first.directory;
  TF_ASSIGN(std::uint64_t room_bytes, disk.FreeBytes(volume));
  TF_ASSIGN(const std::uint64_t fetched_bytes, ArchiveBytes(disk, directory));
  room_bytes += fetched_bytes;
  const EngineStatistics statistics = engine.statistics();
  const std::uint64_t margin_bytes =
      MarginBytes(room_bytes + statistics.disk_bytes, statistics.stores);
  // What did not fit once would not fit again.
  const std::uint64_t needed_bytes = margin_bytes + limits.dropped_bytes + limits.dropped_bytes / 4;
  if (fetched_bytes == 0 && room_bytes < needed_bytes) return LacksRoom(needed_bytes);
  const auto check_room = [&] { return CheckMargin(disk, volume, margin_bytes); };
  // Every version pads a sector in each store, so even a small batch may write a great deal.
  const std::size_t versions_per_check = 1 + margin_bytes / (4 * kStoreCount * kPageBytes);
  const auto build = [&]() -> Status {
    if (!finished) TF_TRY(check_room());
    if (last)
      TF_TRY(CheckLeadsToFloor(session, directory, begun.found()->committed.header, anchor));
    return BuildWhole(
        session, archive_options, disk, offered,
        {limits, anchor, {execute, archive_options.memory_bytes}, check_room, versions_per_check});
  };
  const Status built = build();
  if (built.code() == Code::kDiskFull) {
    return Error(Code::kDiskFull, "{}. It keeps what it has fetched, unless {}",
                 LacksRoom(margin_bytes).message(), kWayOut);
  }
  TF_TRY(built);
  return Attach(session, engine);
}

}  // namespace tallyfold
