#include "engine/repair.h"

#include <algorithm>

#include "base/check.h"
#include "engine/frame_source.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kBatchBytes = 4 << 20;

// Repairs one ledger store. Inside it, kMismatch means that the frames cannot be put back where
// they were, which leaves only Rebuild.
class LedgerStoreRepair {
 public:
  LedgerStoreRepair(StoreSet& stores, LedgerPart part, FrameSource& source, StoreRecovery& outcome)
      : part_(part),
        ledger_(stores.ledger()),
        store_(ledger_.store(part)),
        log_(store_.log()),
        floor_(stores.opened_at().floor),
        marked_(stores.opened_at().progress[IndexOf(part)]),
        source_(source),
        outcome_(outcome) {}

  // Rebuilding drops frames that are whole, so it takes `may_rebuild`.
  Result<Progress> Run(std::span<const LedgerDamage> known, bool may_rebuild) {
    TF_ASSIGN(const Store::Found found, store_.Examine(marked_));
    if (found.standing == Store::Standing::kBehind && !found.whole) return Rebuild();

    Status status = ReachMarker();
    for (const LedgerDamage& damage : known) {
      if (status.ok() && damage.part.value_or(part_) == part_) status = Mend(damage);
    }
    if (status.ok()) return marked_;
    if (status.code() != Code::kMismatch) return status;
    if (may_rebuild) return Rebuild();
    return Error(Code::kCorrupt, "the {} store cannot be mended in place: {}", store_.name(),
                 status.message());
  }

 private:
  Status ReachMarker() {
    std::optional<std::uint64_t> mended_at;
    while (true) {
      TF_ASSIGN(const Store::Found found, store_.Examine(marked_));
      if (found.standing == Store::Standing::kBehind) {
        TF_ASSIGN(const Version first, VersionAfter(found.whole));
        TF_ASSIGN(const Progress end, Append(found.whole, first));
        return end == marked_ ? Status() : Error(Code::kMismatch, "it ends with another checksum");
      }
      if (found.standing != Store::Standing::kDamaged) return {};
      const std::uint64_t position = found.whole ? found.whole->end_position : 0;
      if (mended_at >= position) return Error(Code::kMismatch, "its damage remains");
      mended_at = position;
      TF_ASSIGN(const Version first, VersionAfter(found.whole));
      TF_TRY(Rewrite(found.whole, first));
    }
  }

  Status Mend(const LedgerDamage& damage) {
    if (damage.position) return MendRange(*damage.position, *damage.position + kBatchBytes);
    const Version version = *damage.version;
    if (version < floor_ || version > marked_.version) return {};
    const Result<FrameInfo> frame = log_.Find(version);
    // The search may have tripped on any part of the log.
    if (!frame.ok()) return MendRange(0, marked_.end_position);
    if (damage.part) return Rewrite(frame->previous(), version);

    TF_ASSIGN(const std::string payload, source_.FrameFromPeers(part_, version));
    return log_.Rewrite(frame->previous(), version, payload).status();
  }

  Status MendRange(std::uint64_t position, std::uint64_t end) {
    std::optional<std::uint64_t> mended_at;
    while (position < std::min(end, marked_.end_position)) {
      TF_ASSIGN(const Log::Scrubbed scrubbed, log_.Scrub(position, kBatchBytes));
      position = scrubbed.damaged_position.value_or(scrubbed.next_position);
      if (!scrubbed.damaged_position) continue;
      if (mended_at >= position) return Error(Code::kMismatch, "its damage remains");
      mended_at = position;
      TF_ASSIGN(const Log::Damage around, log_.Surround(position));
      TF_ASSIGN(const Version first, VersionAfter(around.before));
      TF_TRY(Rewrite(around.before, first));
    }
    return {};
  }

  // The first version to put back after a whole frame, or at the start of the log.
  Result<Version> VersionAfter(const std::optional<Progress>& before) const {
    if (!before && (floor_ == Version{0} || log_.begin_position() == 0)) return floor_;
    if (before && Next(before->version) >= floor_ && before->version < marked_.version) {
      return Next(before->version);
    }
    return Error(Code::kMismatch, "its damage lies outside the retained versions");
  }

  // Puts frames back in place, from `version` until the next one is whole.
  Status Rewrite(std::optional<Progress> before, Version version) {
    while (true) {
      const Result<std::string> payload = source_.Frame(part_, version);
      const Result<Progress> end =
          payload.ok() ? log_.Rewrite(before, version, *payload) : payload.status();
      if (!end.ok()) {
        // A segment that is half back no longer looks missing, so the rest must be remembered.
        ledger_.Report({.part = part_,
                        .position = before ? before->end_position : 0,
                        .cause = fmt::format("its repair stopped at version {}", Number(version))});
        return end.status();
      }
      before = *end;
      ++outcome_.repaired_versions;
      if (version == marked_.version || log_.ReadFrame(before->end_position).ok()) return {};
      version = Next(version);
    }
  }

  Result<Progress> Append(const std::optional<Progress>& keep, Version first) {
    std::uint64_t unflushed_bytes = 0;
    for (Version version = first;; version = Next(version)) {
      TF_ASSIGN(std::string payload, source_.Frame(part_, version));
      if (version == first) TF_TRY(log_.Cut(keep));
      unflushed_bytes += payload.size() + kPageBytes;
      const FrameInfo frame = log_.Stage(version, std::move(payload));
      ++outcome_.repaired_versions;
      if (unflushed_bytes < kBatchBytes && version < marked_.version) continue;
      TF_TRY(log_.Flush(version));
      log_.Release(version);
      unflushed_bytes = 0;
      if (version == marked_.version) return frame.progress;
    }
  }

  Result<Progress> Rebuild() {
    // Records are not dropped until the source has shown that it reaches back far enough.
    if (IndexOf(part_) < kRecordParts.size()) {
      TF_TRY(source_.Frame(part_, std::min(Next(floor_), marked_.version)).status());
    }
    return Append(std::nullopt, floor_);
  }

  const LedgerPart part_;
  Ledger& ledger_;
  LedgerStore& store_;
  Log& log_;
  const Version floor_;
  const Progress marked_;
  FrameSource& source_;
  StoreRecovery& outcome_;
};

Result<std::vector<Progress>> RepairState(StoreSet& stores, RepairSource* peers) {
  const OverallMarker& marker = stores.opened_at();
  Ledger& ledger = stores.ledger();
  Result<std::vector<Progress>> progress = stores.state().Repair({
      .floor = marker.floor,
      .version = marker.version(),
      .marked = std::span(marker.progress).subspan(kFirstStateStore),
      .write_sets = [&](Version version) -> Result<ByteList> {
        TF_ASSIGN(VersionRecords stored, ledger.Records(version));
        return std::move(stored.records.write_sets);
      },
      .root = [&](Version version) -> Result<Hash> {
        TF_ASSIGN(const VersionSummary summary, ledger.Summary(version));
        return summary.header.state_root;
      },
      .fetch = [&](Version version, const Prefix& prefix) -> Result<EntryList> {
        if (peers == nullptr) return Error(Code::kUnavailable, "only peers have what is lost");
        TF_ASSIGN(const VersionSummary summary, ledger.Summary(version));
        return peers->FetchEntries(summary.header, prefix);
      },
  });
  if (peers == nullptr && progress.status().code() == Code::kUnavailable) {
    return Status(Code::kCorrupt, progress.status().message());
  }
  return progress;
}

}  // namespace

Result<std::vector<Progress>> RepairStores(StoreSet& stores, const RecoveryPlan& plan,
                                           const KnownDamage& known, const RecoveryRequest& request,
                                           RecoveryReport& report) {
  const auto planned = [&](std::size_t index) {
    return plan.stores[index].action == StorePlan::Action::kRepair;
  };
  const OverallMarker& marker = stores.opened_at();
  std::vector<Progress> progress = marker.progress;

  FrameSource source(stores, request.peers);
  for (const LedgerPart part : kLedgerParts) {
    const std::size_t index = IndexOf(part);
    const bool suspect = std::ranges::any_of(known.ledger, [&](const LedgerDamage& damage) {
      return damage.part.value_or(part) == part;
    });
    if (!planned(index) && !suspect) continue;
    TF_ASSIGN(progress[index], LedgerStoreRepair(stores, part, source, report.stores[index])
                                   .Run(known.ledger, request.repair));
  }

  std::string what = known.state.value_or("");
  for (std::size_t index = kFirstStateStore; index < kStoreCount; ++index) {
    const StoreRecovery& found = plan.report.stores[index];
    if (planned(index)) what = fmt::format("the {} store {}", found.name, found.damage);
  }
  if (what.empty()) return progress;
  const Result<std::vector<Progress>> repaired = RepairState(stores, request.peers);
  TF_TRY(repaired.status().During(what));
  TF_CHECK(repaired->size() == kStoreCount - kFirstStateStore);
  std::ranges::copy(*repaired, progress.begin() + kFirstStateStore);
  for (std::size_t index = kFirstStateStore; index < kStoreCount; ++index) {
    if (!planned(index)) continue;
    const CommitPoint whole = plan.report.stores[index].version;
    const Version first = std::max(whole ? Next(*whole) : Version{0}, marker.floor);
    report.stores[index].repaired_versions = Number(Next(marker.version())) - Number(first);
  }
  return progress;
}

}  // namespace tallyfold
