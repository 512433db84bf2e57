#include "sync/snapshot_sync.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "sync/checks.h"
#include "sync/chunk_fetch.h"

namespace tallyfold {
namespace {

// The stores of a node have version 0's proof before their first chunk.
Status SyncTo(SyncSession& session, Engine& engine, const SnapshotSyncOptions& options,
              const Engine::RestoreTarget& target) {
  const auto keep_opening = [&] {
    if (options.once_begun) options.once_begun(target.committed.header);
    const std::optional<OpeningProof> opening = FetchOpening(session, target.committed.header);
    return opening ? engine.KeepOpening(*opening) : Status();
  };
  return RestoreSnapshot(session, engine, target, keep_opening);
}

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
  return SyncTo(session, engine, options,
                {.committed = std::move(newest), .frontier = std::move(head.frontier)});
}

Status ResumeOrBegin(SyncSession& session, Engine& engine, const SnapshotSyncOptions& options) {
  const std::optional<Engine::RestoreTarget> begun = engine.restore_target();
  if (begun && begun->committed.header.version >= options.minimum_version &&
      options.check_certificate(begun->committed).ok()) {
    Status resumed = SyncTo(session, engine, options, *begun);
    if (resumed.code() != Code::kPruned) return resumed;
    session.runtime().Log(Severity::kWarning,
                          fmt::format("sync: starting over: {}", resumed.message()));
  }
  Status status = SyncToNewest(session, engine, options);
  if (status.code() == Code::kPruned) return {Code::kUnavailable, status.message()};
  return status;
}

}  // namespace

Status SyncSnapshot(SyncSession& session, Engine& engine, const SnapshotSyncOptions& options) {
  Status status = ResumeOrBegin(session, engine, options);
  // What this attempt stored must not pass for a sign that the disk has room again.
  if (status.code() == Code::kDiskFull) session.meter().Begin(SyncPhase::kIdle, std::nullopt);
  return status;
}

Status RestoreSnapshot(SyncSession& session, Engine& engine, const Engine::RestoreTarget& target,
                       const std::function<Status()>& once_begun) {
  const Header& header = target.committed.header;
  session.pool().Reconsider();
  session.meter().Begin(SyncPhase::kSnapshot, header.version);
  session.HoldLease(header.version);
  TF_ASSIGN(AnchoredRecords records, FetchRecords(session, header.version, header));

  TF_TRY(engine.BeginRestore(target));
  if (once_begun) TF_TRY(once_begun());
  TF_ASSIGN(const std::vector<Prefix> done, engine.RestoredChunks());
  TF_TRY(FetchChunks(session, header, done, [&](const Chunk& chunk) {
    return engine.WriteChunk(chunk.prefix, chunk.entries);
  }));

  session.meter().Begin(SyncPhase::kVerifying, header.version);
  return engine.FinishRestore(std::move(records.version));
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

std::optional<OpeningProof> FetchOpening(SyncSession& session, const Header& anchor) {
  std::optional<OpeningProof> opening;
  session.pool().AskInPassing([&](Source& source, Duration timeout) -> Result<std::size_t> {
    TF_ASSIGN(AnchoredRecords first, source.ReadRecords({.anchor = anchor.version}, timeout));
    TF_TRY(CheckRecords(first, Version{0}, anchor));
    opening = {.header = first.version.header, .anchor = anchor, .path = std::move(first.path)};
    return kHeaderBytes;
  });
  return opening;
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
