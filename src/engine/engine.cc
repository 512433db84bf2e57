#include "tallyfold/engine.h"

#include <array>

#include "base/check.h"
#include "engine/directory/restore_record.h"
#include "engine/history/landmarks.h"
#include "engine/history/opening_proof.h"
#include "engine/history/range_starts.h"
#include "engine/history/space_margin.h"
#include "engine/lifecycle.h"
#include "engine/repair/live_repair.h"
#include "engine/repair/remake.h"
#include "engine/sealing/history_export.h"
#include "engine/sealing/intake.h"
#include "engine/sealing/sealed_ledger.h"
#include "engine/snapshot.h"

namespace tallyfold {
namespace {

// Hands each public call to the part that does it: reads to the gate, commits to the committer,
// first versions to the loader, and everything that recovers to the lifecycle.
class LocalEngine final : public Engine {
 public:
  LocalEngine(std::unique_ptr<Site> site, Access access) : lifecycle_(std::move(site), access) {}

  Lifecycle& lifecycle() { return lifecycle_; }

  Phase phase() const override { return lifecycle_.phase(); }
  RecoveryReport recovery_report() const override { return lifecycle_.recovery_report(); }
  EngineStatistics statistics() const override { return lifecycle_.statistics(); }
  WorkerPool& workers() override { return *lifecycle_.site().workers; }
  CommitPoint floor() const override { return gate().Summarize().floor; }
  std::vector<VersionSpan> held() const override { return gate().marker()->held(); }
  Hash founders() const override { return lifecycle_.site().options.validators; }

  std::optional<Committed> committed() const override {
    const std::shared_ptr<const OverallMarker> marker = gate().marker();
    return marker->commit_point() ? std::optional(marker->committed) : std::nullopt;
  }

  Result<std::shared_ptr<const Snapshot>> ReadAt(Version version) const override {
    return OpenSnapshot(lifecycle_.gate(), version);
  }

  Result<Header> HeaderAt(Version version) const override {
    TF_ASSIGN(const Gate::Pass pass, gate().EnterAt(version));
    TF_ASSIGN(const VersionSummary summary, SummaryAt(*pass, version));
    return summary.header;
  }

  Result<OpeningProof> ProveOpening(Version anchor) const override {
    TF_ASSIGN(const Gate::Pass pass, gate().EnterAt(anchor));
    TF_ASSIGN(const VersionSummary summary, SummaryAt(*pass, anchor));
    return tallyfold::ProveOpening(lifecycle_.site(), *pass, summary.header);
  }

  Result<ByteList> ShardRoots(Version first, std::size_t count) const override {
    TF_ASSIGN(const Gate::Pass pass, gate().EnterAt(first));
    return ReadShardRoots(gate(), *pass, first, count);
  }

  Result<sealed::Excerpt> ExportExcerpt(const sealed::ExcerptRequest& request) const override {
    return tallyfold::ExportExcerpt(lifecycle_.site(), gate(), request);
  }

  Result<std::string> ExportMarks(const sealed::MarksRequest& request) const override {
    return tallyfold::ExportMarks(lifecycle_.site(), gate(), request);
  }

  Result<std::string> ExportLandmarks(Version anchor) const override {
    TF_ASSIGN(const Gate::Pass pass, gate().Enter());
    const Site& site = lifecycle_.site();
    Result<Landmarks> kept = ReadLandmarks(site.disk, site.options.directory);
    if (kept.ok()) kept = MoveAnchor(*pass, *kept, anchor);
    if (!IsLostForGood(kept.status())) TF_TRY(kept.status());
    if (!kept.ok() || kept->marks.empty()) return Error(Code::kPruned, "it has no landmarks");
    if (kept->anchor.version < anchor)
      return Error(Code::kNotReady, "it lacks version {}", Number(anchor));
    return kept->Encode();
  }

  Result<ReadBackProgress> ReadBack(std::uint64_t ticket) override {
    return lifecycle_.ReadBack(ticket);
  }

  Result<std::unique_ptr<Pin>> Prefetch(std::span<const Hash> key_hashes) override {
    TF_ASSIGN(const Gate::Pass pass, gate().Enter());
    return pass->stores->Watch(pass->stores->state().Prefetch(key_hashes));
  }

  Status MakeRoom(std::uint64_t bytes) override {
    TF_ASSIGN(const Gate::Pass pass, gate().Enter());
    return pass->stores->state().MakeRoom(bytes);
  }

  Result<std::unique_ptr<Pin>> Borrow(const MemoryNeed& need) const override {
    const auto& lend = lifecycle_.site().options.lend;
    return lend ? lend(need) : std::unique_ptr<Pin>();
  }

  Result<Header> Initialize(const GenesisState& genesis) override {
    TF_ASSIGN(Session* const session, lifecycle_.Writable(Phase::kEmpty));
    TF_TRY(session->committer->error());
    TF_ASSIGN(const Header header, session->loader->Initialize(genesis));
    lifecycle_.StartUpkeep();
    return header;
  }

  Result<std::vector<Value>> ReadTip(std::span<const Hash> key_hashes) override {
    TF_ASSIGN(const Gate::Pass pass, lifecycle_.EnterAtTip());
    Result<std::vector<Value>> values = pass->stores->state().ReadTip(key_hashes);
    // Execution cannot go on without its values, even those of a sealed file.
    if (values.status().code() == Code::kCorrupt)
      pass->stores->site().damage.AddState(values.status());
    return values;
  }

  Result<Header> Prepare(const ExecutedBlock& block) override {
    TF_ASSIGN(const std::vector<Header> headers, PrepareRun(std::array{&block}, [] {}));
    return headers.front();
  }

  Result<std::vector<Header>> PrepareRun(std::span<const ExecutedBlock* const> blocks,
                                         const std::function<void()>& on_room) override {
    TF_ASSIGN(Session* const session, lifecycle_.Writable(Phase::kLive));
    TF_TRY(lifecycle_.AdmitBlock());
    return session->committer->Prepare(blocks, on_room);
  }

  Result<Version> WaitSynced(Version version) override {
    TF_ASSIGN(Session* const session, lifecycle_.Writable(Phase::kLive));
    return session->committer->WaitSynced(version);
  }

  Status Commit(const Header& header, std::string_view certificate) override {
    TF_ASSIGN(Session* const session, lifecycle_.Writable(Phase::kLive));
    Status status = session->committer->Commit(header, certificate);
    if (status.ok()) session->upkeep->OnCommitted();
    if (status.code() != Code::kExists) return status;
    TF_ASSIGN(const Header committed, HeaderAt(header.version));
    if (committed == header) return {};
    return Error(Code::kMismatch, "version {} was committed with another header",
                 Number(header.version));
  }

  Status Abort() override { return lifecycle_.Abort({.keeps_cache = true}); }
  Status Reload() override { return lifecycle_.Abort({}); }
  Status Repair(RepairSource* peers) override { return lifecycle_.Repair(peers); }
  Status RepairBesideCommits(RepairSource* peers) override {
    TF_ASSIGN(Session* const session, lifecycle_.Writable(Phase::kLive));
    const LiveRepaired repaired = RepairLive(gate(), *session->committer, peers);
    if (repaired.has_mended) lifecycle_.CountRepair();
    return repaired.obstacle;
  }
  using Engine::Discard;
  Status Discard(Keeping keeping) override { return lifecycle_.Discard(keeping); }
  Status JoinSetAside() override { return lifecycle_.WithKeeper(&HistoryKeeper::Join); }
  Status BridgeSetAside(const Header& last, const Header& anchor,
                        std::span<const Hash> path) override {
    return lifecycle_.WithKeeper(
        [&](HistoryKeeper& keeper) { return keeper.Bridge(last, anchor, path); });
  }
  Status BridgeSetAside(const Landmarks& landmarks) override {
    TF_ASSIGN(const Header anchor, HeaderAt(landmarks.anchor.version));
    if (anchor != landmarks.anchor)
      return Error(Code::kMismatch, "the landmarks are of another history");
    const auto find = [&](const OlderRange& range) -> Result<std::optional<Header>> {
      TF_ASSIGN(const Gate::Pass pass, gate().Enter());
      return NewestLandmarkIn(*pass, range, landmarks);
    };
    Status obstacle;
    // A lower range may have a bridge of its own into a higher one, which proves all of it.
    std::vector<OlderRange> ranges = gate().marker()->set_aside;
    std::ranges::stable_sort(ranges, std::greater(), &OlderRange::last);
    for (const OlderRange& range : ranges) {
      const Result<std::optional<Header>> last = find(range);
      Status bridged = last.status();
      if (last.ok() && *last) {
        TF_ASSIGN(const std::vector<Hash> path, landmarks.PathOf((*last)->accumulator_size));
        bridged = BridgeSetAside(**last, anchor, path);
      }
      if (!bridged.ok() && !IsSealedDamage(bridged)) obstacle = std::move(bridged);
    }
    return obstacle;
  }
  Status DropOlder(Version below) override { return lifecycle_.DropOlder(below); }
  Status Compact() override { return lifecycle_.Compact(); }
  void AwaitImport(std::vector<VersionSpan> versions) override {
    gate().AwaitImport(std::move(versions));
  }
  Status MarkArchive(ArchiveState from, ArchiveState to) override {
    return lifecycle_.MarkArchive(from, to);
  }

  Result<std::unique_ptr<Intake>> OpenIntake(std::function<bool()> stopped) override {
    TF_TRY(lifecycle_.CheckWritable());
    return std::make_unique<Intake>(lifecycle_, std::move(stopped));
  }

  Status FetchLostHistory(RepairSource& peers) override {
    TF_TRY(lifecycle_.CheckWritable());
    const EngineStatistics now = statistics();
    const std::uint64_t margin_bytes = MarginBytes(0, now.stores);
    const Status mended = FetchLostFiles(lifecycle_.site(), gate(), MendingMarginBytes(now), peers);
    // After a restore, the sealer may not have read the catalog yet.
    if (!gate().marker()->set_aside.empty()) std::ignore = JoinSetAside();
    const auto publish = [this](const sealed::ListedFile& snapshot) {
      return lifecycle_.WithKeeper(
          [&](HistoryKeeper& keeper) { return keeper.AddStart(snapshot); });
    };
    const Status started = FetchStarts(lifecycle_.site(), gate(), margin_bytes, peers, publish);
    return mended.ok() ? started : mended;
  }

  Status BeginRestore(const RestoreTarget& target) override {
    TF_TRY(CheckRestoreTarget(lifecycle_.site(), target));
    const auto under_way = [&] {
      const std::optional<RestoreTarget> current = restore_target();
      return current && current->committed.header == target.committed.header;
    };
    // Only a recovery settles what an earlier error left behind.
    if (!statistics().error.ok() && phase() != Phase::kDamaged && (under_way() || !committed())) {
      TF_TRY(Abort());
    }
    if (under_way()) {
      const Result<Session*> session = lifecycle_.Writable(Phase::kRestoring);
      // The state then reads the chunks of earlier tries again, since they may have lain for long.
      return session.ok() ? (*session)->loader->BeginLoad(target.committed.header.version)
                          : Status();
    }
    if (phase() != Phase::kEmpty) TF_TRY(Discard());
    TF_ASSIGN(Session* const session, lifecycle_.Writable(Phase::kEmpty));
    TF_TRY(session->loader->BeginRestore(target));
    // Opened again, the stores leave memory for filling in, which version 0 never needs.
    return target.committed.header.version == Version{0} ? Status() : Abort();
  }

  Status KeepOpening(const OpeningProof& proof) override {
    TF_TRY(lifecycle_.CheckWritable());
    return KeepOpeningProof(lifecycle_.site(), proof);
  }

  std::optional<RestoreTarget> restore_target() const override {
    const std::shared_ptr<const OverallMarker> marker = gate().marker();
    if (marker->phase != Phase::kRestoring) return std::nullopt;
    return RestoreTarget{.committed = marker->committed, .frontier = marker->frontier};
  }

  Result<std::vector<Prefix>> RestoredChunks() override {
    TF_ASSIGN(Session* const session, lifecycle_.Writable(Phase::kRestoring));
    return session->loader->chunks();
  }

  Status WriteChunk(const Prefix& prefix, const EntryList& entries) override {
    TF_ASSIGN(Session* const session, lifecycle_.Writable(Phase::kRestoring));
    return session->loader->WriteChunk(prefix, entries);
  }

  Status FinishRestore(std::optional<VersionRecords> records) override {
    TF_ASSIGN(Session* const session, lifecycle_.Writable(Phase::kRestoring));
    Status status = session->loader->FinishRestore(*restore_target(), std::move(records));
    if (status.ok()) lifecycle_.StartUpkeep();
    if (status.code() == Code::kCorrupt) TF_TRY(Discard());
    return status;
  }

 private:
  Gate& gate() const { return *lifecycle_.gate(); }

  Lifecycle lifecycle_;
};

}  // namespace

Result<std::vector<VersionRecords>> RepairSource::FetchRun(Version first, Version /*last*/,
                                                           const Hash& /*last_header*/) {
  std::vector<VersionRecords> run;
  TF_ASSIGN(run.emplace_back(), FetchRecords(first));
  return run;
}

CommitPoint Engine::FloorAt(Version version) const {
  CommitPoint first;
  for (const VersionSpan& span : held()) {
    first = span.first;
    if (version <= span.last) break;
  }
  return first;
}

Result<std::unique_ptr<Engine>> Engine::Open(EngineOptions options, Disk& disk, Runtime& runtime) {
  TF_TRY(CheckOptions(options));
  auto engine = std::make_unique<LocalEngine>(
      std::make_unique<Site>(std::move(options), disk, runtime), Access::kWritable);
  TF_TRY(engine->lifecycle().Open());
  return engine;
}

Result<std::unique_ptr<Engine>> Engine::OpenReadOnly(EngineOptions options, Disk& disk,
                                                     Runtime& runtime) {
  TF_ASSIGN(Visit visit, VisitDirectory(std::move(options), disk, runtime));
  TF_TRY(CheckNoUnfinishedRestore(visit.site->options, disk));
  auto engine = std::make_unique<LocalEngine>(std::move(visit.site), Access::kReadOnly);
  TF_TRY(engine->lifecycle().OpenReadOnly(visit.marker, visit.marker_copy_lost));
  return engine;
}

}  // namespace tallyfold
