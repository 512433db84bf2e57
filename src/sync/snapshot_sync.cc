#include "sync/snapshot_sync.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "sync/checks.h"
#include "sync/chunk_fetch.h"

namespace tallyfold {
namespace {

// Nothing is discarded until some source has leased the new target.
Status SyncToNewest(SyncSession& session, Engine& engine, SnapshotSyncOptions options) {
  const std::optional<Committed> held = engine.committed();
  if (held) options.minimum_version = std::max(options.minimum_version, held->header.version);
  TF_ASSIGN(Committed newest, FindNewest(session, options));
  if (engine.phase() == Phase::kLive && held && held->header == newest.header) return {};

  TF_ASSIGN(SnapshotHead head, LeaseSnapshot(session, newest.header.version, newest.header));
  if (options.before_restore) TF_TRY(options.before_restore(newest));
  session.runtime().Log(Severity::kInfo, fmt::format("sync: fetching a snapshot of version {}",
                                                     Number(newest.header.version)));
  return RestoreSnapshot(session, engine,
                         {.committed = std::move(newest), .frontier = std::move(head.frontier)});
}

}  // namespace

Status SyncSnapshot(SyncSession& session, Engine& engine, const SnapshotSyncOptions& options) {
  const std::optional<Engine::RestoreTarget> begun = engine.restore_target();
  if (begun && begun->committed.header.version >= options.minimum_version) {
    Status resumed = RestoreSnapshot(session, engine, *begun);
    if (resumed.code() != Code::kPruned) return resumed;
    session.runtime().Log(Severity::kWarning,
                          fmt::format("sync: starting over: {}", resumed.message()));
  }
  Status status = SyncToNewest(session, engine, options);
  if (status.code() == Code::kPruned) return {Code::kUnavailable, status.message()};
  return status;
}

Status RestoreSnapshot(SyncSession& session, Engine& engine, const Engine::RestoreTarget& target,
                       const std::function<Status()>& may_write) {
  const Header& header = target.committed.header;
  session.pool().Reconsider();
  session.meter().Begin(SyncPhase::kSnapshot, header.version);
  session.HoldLease(header.version);
  TF_ASSIGN(const AnchoredRecords records, FetchRecords(session, header.version, header));

  TF_TRY(engine.BeginRestore(target));
  TF_ASSIGN(const std::vector<Prefix> done, engine.RestoredChunks());
  TF_TRY(FetchChunks(session, header, done, [&](const Chunk& chunk) {
    if (may_write) TF_TRY(may_write());
    return engine.WriteChunk(chunk.prefix, chunk.entries);
  }));

  session.meter().Begin(SyncPhase::kVerifying, header.version);
  return engine.FinishRestore(&records.version);
}

Result<Committed> FindNewest(SyncSession& session, const SnapshotSyncOptions& options) {
  session.pool().Reconsider();
  session.meter().Begin(SyncPhase::kChoosing, std::nullopt);
  const auto version_of = [](const Offer& offer) { return offer.newest.header.version; };
  const auto high_enough = [&](const std::vector<Offer>& offers) {
    return !offers.empty() &&
           version_of(std::ranges::max(offers, {}, version_of)) >= options.minimum_version;
  };
  const SourcePool::Survey survey = session.pool().AskForOffers(
      [&](const Offer& offer) { return options.check_certificate(offer.newest); }, high_enough);

  if (survey.offers.empty() || session.pool().cancelled()) return survey.error;
  if (!high_enough(survey.offers)) {
    return Error(Code::kUnavailable, "no source offers version {} or a later one",
                 Number(options.minimum_version));
  }
  return std::ranges::max(survey.offers, {}, version_of).newest;
}

Result<SnapshotHead> LeaseSnapshot(SyncSession& session, Version version, const Header& anchor) {
  SnapshotHead head;
  TF_TRY(session.pool().Ask([&](Source& source, Duration timeout) -> Result<std::size_t> {
    TF_ASSIGN(head, source.Lease({.version = version, .anchor = anchor.version}, timeout));
    TF_TRY(CheckSnapshotHead(head, version, anchor));
    return kHeaderBytes;
  }));
  session.HoldLease(version);
  return head;
}

Result<AnchoredRecords> FetchRecords(SyncSession& session, Version version, const Header& anchor) {
  AnchoredRecords records;
  TF_TRY(session.pool().Ask([&](Source& source, Duration timeout) -> Result<std::size_t> {
    TF_ASSIGN(records, source.ReadRecords({.version = version, .anchor = anchor.version}, timeout));
    TF_TRY(CheckRecords(records, version, anchor));
    return records.version.records.write_sets.bytes().size();
  }));
  return records;
}

}  // namespace tallyfold
