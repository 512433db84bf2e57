#include "sync/backfill.h"

#include <algorithm>
#include <functional>
#include <set>
#include <span>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "disk/files.h"
#include "engine/folders.h"
#include "engine/marker.h"
#include "engine/store_set.h"
#include "sync/history_fetch.h"
#include "sync/snapshot_sync.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

// Whether the archive's directory is the backfill's to write and to delete.
Result<bool> IsUnattached(Disk& disk, const EngineOptions& options) {
  TF_ASSIGN(const MarkerFiles files, MarkerFiles::Read(disk, options.directory));
  return files.found() && files.found()->archive == ArchiveState::kNone;
}

// Rule H4. The archive's own bytes count as usable, so the margin does not shrink as it grows.
Result<std::uint64_t> MarginBytes(const Engine& engine, Disk& disk, const EngineOptions& options) {
  constexpr std::uint64_t kShare = 10;
  const EngineStatistics statistics = engine.statistics();
  std::uint64_t state_bytes = 0;
  for (std::size_t store = kFirstStateStore; store < statistics.stores.size(); ++store) {
    state_bytes += statistics.stores[store].disk_bytes;
  }
  TF_ASSIGN(std::uint64_t usable_bytes, disk.FreeBytes(options.directory));
  usable_bytes += statistics.disk_bytes;
  TF_ASSIGN(const std::vector<std::string> paths,
            ListFiles(disk, ArchiveOptions(options).directory));
  for (const std::string& path : paths) {
    TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(path, OpenMode::kRead));
    TF_ASSIGN(const std::uint64_t size_bytes, file->Size());
    usable_bytes += size_bytes;
  }
  return std::max(usable_bytes / kShare, state_bytes);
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
  std::function<Status()> check_room;
  std::size_t versions_per_check = 1;
};

// Takes the archive from wherever it is, unless it is empty, up to the anchor.
Status Continue(SyncSession& session, Engine& archive, const Goal& goal) {
  if (const std::optional<Engine::RestoreTarget> target = archive.restore_target()) {
    TF_TRY(RestoreSnapshot(session, archive, *target, goal.check_room));
  }
  const HistoryRange range{.after = archive.committed()->header.version, .anchor = goal.anchor};
  return FetchHistory(session, range, [&](const HistoryBatch& batch) {
    for (std::span rest(batch.versions); !rest.empty();) {
      const auto part = rest.first(std::min(rest.size(), goal.versions_per_check));
      rest = rest.subspan(part.size());
      TF_TRY(goal.check_room());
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
                      const std::set<Version>& floors, const Goal& goal) {
  TF_TRY(goal.check_room());
  {
    TF_ASSIGN(const std::unique_ptr<Engine> archive,
              Engine::Open(options, disk, session.runtime()));
    TF_TRY(Build(session, *archive, floors, goal));
  }
  session.ReleaseLease();
  session.meter().Begin(SyncPhase::kVerifying, goal.anchor.version);
  return VerifyDirectory(options, disk, session.runtime()).status();
}

}  // namespace

Status Backfill(SyncSession& session, Engine& engine, Disk& disk, const EngineOptions& options,
                const RunExecutor& execute) {
  const CommitPoint floor = engine.floor();
  if (!floor) return Error(Code::kNotReady, "the engine has no version to fill in behind");
  if (options.retained_versions || *floor == Version{0}) return {};

  Runtime& runtime = session.runtime();
  EngineOptions archive_options = ArchiveOptions(options);
  archive_options.await_repair = false;
  TF_ASSIGN(const bool unattached, IsUnattached(disk, options));
  if (!unattached) return {};
  TF_ASSIGN(const std::set<Version> floors, LowerFloors(session, *floor));
  if (floors.empty()) return {};

  TF_ASSIGN(const Header anchor, engine.HeaderAt(*floor));
  TF_ASSIGN(const std::uint64_t margin_bytes, MarginBytes(engine, disk, options));
  const auto check_room = [&]() -> Status {
    TF_ASSIGN(const std::uint64_t free_bytes, disk.FreeBytes(options.directory));
    if (free_bytes >= margin_bytes) return {};
    return Error(Code::kDiskFull, "it does not fit beside the {} that is left for commits",
                 FormatSize(margin_bytes));
  };
  // Every version pads a sector in each store, so even a small batch may write a great deal.
  const std::size_t versions_per_check = 1 + margin_bytes / (4 * kStoreCount * kPageBytes);
  const Status built = BuildAndVerify(
      session, archive_options, disk, floors,
      {anchor, {execute, archive_options.memory_bytes}, check_room, versions_per_check});
  if (built.code() == Code::kDiskFull) TF_TRY(AbandonBackfill(disk, options).status());
  // Nothing in an archive that is not attached is worth a repair: the next attempt starts again.
  if (built.code() == Code::kCorrupt) TF_TRY(DiscardDirectory(archive_options, disk, runtime));
  TF_TRY(built.During("filling in older history"));
  TF_TRY(engine.AttachArchive());
  session.meter().Begin(SyncPhase::kIdle, std::nullopt);
  runtime.Log(Severity::kInfo, fmt::format("sync: history now reaches back to version {}",
                                           Number(engine.floor().value_or(*floor))));
  return {};
}

Result<bool> AbandonBackfill(Disk& disk, const EngineOptions& options) {
  const std::string directory = ArchiveOptions(options).directory;
  if (!disk.List(directory).ok()) return false;
  TF_ASSIGN(const bool unattached, IsUnattached(disk, options));
  if (unattached) TF_TRY(RemoveArchive(options, disk, options.ledger));
  return unattached;
}

}  // namespace tallyfold
