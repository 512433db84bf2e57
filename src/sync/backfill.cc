#include "sync/backfill.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/check.h"
#include "sync/history_fetch.h"
#include "sync/history_replay.h"
#include "sync/snapshot_sync.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

// An archive that is still being built never passes the floor. Attaching it lowers the floor.
Result<bool> IsAttached(const EngineOptions& archive, Version floor, Disk& disk, Runtime& runtime) {
  const Result<Inspection> found = InspectDirectory(archive, disk, runtime);
  if (found.ok()) return found->committed && found->committed->header.version > floor;
  if (found.status().code() == Code::kIo) return found.status();
  return false;
}

// The floors below `floor` that the sources claim. An archive cannot be extended downwards, so
// the answer of a few sources is taken only if it reaches genesis.
Result<std::set<Version>> LowerFloors(SyncSession& session, Version floor) {
  session.pool().Reconsider();
  session.meter().Begin(SyncPhase::kChoosing, std::nullopt);
  const auto reaches_genesis = [](const std::vector<Offer>& offers) {
    return std::ranges::any_of(offers,
                               [](const Offer& offer) { return offer.floor == Version{0}; });
  };
  const SourcePool::Survey survey =
      session.pool().AskForOffers([](const Offer&) { return Status(); }, reaches_genesis);

  std::set<Version> floors;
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
  Header anchor;
  ReplayPolicy replay;
};

// Takes the archive from wherever it is, unless it is empty, up to the anchor.
Status Continue(SyncSession& session, Engine& archive, const Goal& goal) {
  if (const std::optional<Engine::RestoreTarget> target = archive.restore_target()) {
    TF_TRY(RestoreSnapshot(session, archive, *target));
  }
  const HistoryRange range{.after = archive.committed()->header.version, .anchor = goal.anchor};
  return FetchHistory(session, range, [&](const HistoryBatch& batch) {
    return ReplayHistory(archive, batch.versions, goal.replay);
  });
}

Status StartAt(SyncSession& session, Engine& archive, Version floor, const Goal& goal) {
  session.pool().Reconsider();
  TF_ASSIGN(SnapshotHead head, LeaseSnapshot(session, floor, goal.anchor));
  TF_TRY(archive.BeginRestore(
      {.committed = {.header = head.header}, .frontier = std::move(head.frontier)}));
  return Continue(session, archive, goal);
}

Status Build(SyncSession& session, Engine& archive, const std::set<Version>& floors,
             const Goal& goal) {
  Status status(Code::kPruned, "no source holds the older history");
  if (archive.phase() != Phase::kEmpty) status = Continue(session, archive, goal);
  for (const Version floor : floors) {
    if (status.code() == Code::kPruned) status = StartAt(session, archive, floor, goal);
  }
  return status;
}

// The archive may have lain on the disk for days, unread and unscrubbed, so it is read back.
Status BuildAndVerify(SyncSession& session, const EngineOptions& options, Disk& disk,
                      const std::set<Version>& floors, const Header& anchor) {
  {
    TF_ASSIGN(const std::unique_ptr<Engine> archive,
              Engine::Open(options, disk, session.runtime()));
    TF_TRY(Build(session, *archive, floors, {anchor, {options.memory_bytes}}));
  }
  session.ReleaseLease();
  session.meter().Begin(SyncPhase::kVerifying, anchor.version);
  return VerifyDirectory(options, disk, session.runtime()).status();
}

}  // namespace

Status Backfill(SyncSession& session, Engine& engine, Disk& disk, const EngineOptions& options) {
  const CommitPoint floor = engine.floor();
  if (!floor) return Error(Code::kNotReady, "the engine has no version to fill in behind");
  if (options.retained_versions || *floor == Version{0}) return {};

  Runtime& runtime = session.runtime();
  EngineOptions archive_options = ArchiveOptions(options);
  archive_options.await_repair = false;
  TF_ASSIGN(const bool attached, IsAttached(archive_options, *floor, disk, runtime));
  if (attached) return {};
  TF_ASSIGN(const std::set<Version> floors, LowerFloors(session, *floor));
  if (floors.empty()) return {};

  TF_ASSIGN(const Header anchor, engine.HeaderAt(*floor));
  const Status built = BuildAndVerify(session, archive_options, disk, floors, anchor);
  // Nothing in an archive that is not attached is worth a repair: the next attempt starts again.
  if (built.code() == Code::kCorrupt) TF_TRY(DiscardDirectory(archive_options, disk, runtime));
  TF_TRY(built.During("filling in older history"));
  TF_TRY(engine.AttachArchive());
  session.meter().Begin(SyncPhase::kIdle, std::nullopt);
  runtime.Log(Severity::kInfo, fmt::format("sync: history now reaches back to version {}",
                                           Number(engine.floor().value_or(*floor))));
  return {};
}

}  // namespace tallyfold
