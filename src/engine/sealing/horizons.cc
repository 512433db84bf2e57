#include "engine/sealing/horizons.h"

#include <algorithm>

#include "base/check.h"
#include "engine/repair/old_versions.h"
#include "sealed/policy.h"

namespace tallyfold {

using sealed::Kind;
using sealed::ListedFile;

HorizonRaiser::HorizonRaiser(StoreSet& stores, Gate& gate, Committer& committer,
                             const sealed::Workshop& workshop, BackgroundPace& pace,
                             Publisher& publisher, MarksSealer& marks)
    : site_(stores.site()),
      stores_(stores),
      gate_(gate),
      committer_(committer),
      workshop_(workshop),
      pace_(pace),
      publisher_(publisher),
      marks_(marks),
      written_when_checkpointed_(stores.MeasureLogs().written_bytes) {}

Version HorizonRaiser::Highest(Version committed) const {
  const std::uint64_t kept = std::min(Number(committed), site_.options.tuning.logged_versions);
  return Version{Number(committed) - kept};
}

Version HorizonRaiser::Lowest() const {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  return std::max(marker->floor, std::ranges::min(marker->horizons, {}, &Horizon::version).version);
}

Version HorizonRaiser::Replaced() const {
  std::array<Version, kShardCount> bases{};
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    bases[shard] = stores_.state().HistoryOf(shard)->base_version();
  }
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  return std::min(Highest(marker->version()),
                  ReplacedThrough(*stores_.sealed().catalog().Pin(), marker->floor, bases));
}

Status HorizonRaiser::RaiseIfDue(bool lacks_room) {
  const Version replaced = Replaced();
  if (replaced <= Lowest()) return {};
  const Time now = site_.runtime.Now();
  if (!waiting_) {
    waiting_ = {replaced, now + std::chrono::milliseconds(site_.options.tuning.seal_interval_ms)};
  }
  const StoreSet::LogBytes logs = stores_.MeasureLogs();
  const bool are_long = logs.kept_bytes >= kLongLogsBytes;
  const bool has_waited = lacks_room || now >= waiting_->until;
  if (!are_long && !has_waited) return {};
  const Version wanted = are_long ? replaced : std::min(replaced, waiting_->version);

  // A busy state takes checkpoints more often than this by itself. What is asked for stays the same
  // until every shard has it, or the first would take one for each range and the last none.
  const bool asks = has_waited || logs.written_bytes - written_when_checkpointed_ >= kLongLogsBytes;
  if (asks && !asked_) asked_ = wanted;
  TF_ASSIGN(const Version checkpointed,
            stores_.state().PrepareHorizon(asked_.value_or(Version{0})));
  if (checkpointed >= asked_) asked_.reset();
  if (checkpointed >= std::min(wanted, waiting_->version)) waiting_.reset();
  if (std::exchange(checkpointed_, checkpointed) < checkpointed)
    written_when_checkpointed_ = logs.written_bytes;
  const Status raised = RaiseTo(std::min(wanted, checkpointed));
  // Pruning has overtaken it, or commits need the memory.
  return raised.code() == Code::kPruned || raised.code() == Code::kNotReady ? Status() : raised;
}

Status HorizonRaiser::RaiseNow(Version committed) {
  for (const Version wanted = Replaced(); wanted > Lowest();) {
    TF_TRY(pace_.Yield());
    TF_ASSIGN(const Version checkpointed, stores_.state().PrepareHorizon(wanted));
    // A checkpoint waits for its version to be committed, and that may be for the caller to do.
    if (checkpointed < wanted && committer_.prepared() == gate_.marker()->commit_point()) continue;
    // Pruning may overtake it.
    const Status outcome = RaiseTo(std::min(wanted, checkpointed));
    if (outcome.code() != Code::kPruned) TF_TRY(outcome);
    break;
  }
  if (Lowest() >= Highest(committed)) return {};
  return Error(Code::kNotReady, "the logs must keep version {} for now", Number(Lowest()));
}

Status HorizonRaiser::RaiseTo(Version version) {
  // A repair may need any frame that there was when its damage was noted.
  if (version <= Lowest() || stores_.damaged()) return {};
  TF_ASSIGN(const auto unsealed_marks, marks_.Wanted(*stores_.sealed().catalog().Pin()));
  for (const sealed::Description& marks : unsealed_marks) {
    version = std::min(version, Previous(marks.first));
  }
  if (version <= Lowest()) return {};
  TF_TRY(SealFloor());
  TF_TRY(ReadBack(Lowest(), version));

  std::array<Horizon, kStoreCount> horizons = gate_.marker()->horizons;
  for (std::size_t store = 0; store < kStoreCount; ++store) {
    if (horizons[store].version >= version) continue;
    TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(version));
    TF_ASSIGN(const FrameInfo frame, stores_.stores()[store]->commit_log()->Find(version));
    horizons[store] = {version, frame.position, frame.previous_checksum};
  }
  return committer_.Amend([&](OverallMarker& marker) { marker.RaiseHorizons(horizons); });
}

// Sealing starts after the floor, since it needs the shards' roots of the version before. A floor
// that has no records is whole in the start of the file that follows it.
Status HorizonRaiser::SealFloor() {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  const Version floor = marker->floor;
  const sealed::Catalog catalog = *stores_.sealed().catalog().Pin();
  if (floor == Version{0} || marker->horizon() > floor ||
      catalog.Find(Kind::kRecords, 0, floor) != nullptr) {
    return {};
  }
  const auto from_logs = [&]<typename T>(Result<T> (Ledger::*read)(Version)) -> Result<T> {
    TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(floor));
    return (stores_.ledger().*read)(floor);
  };
  TF_ASSIGN(const VersionSummary summary, from_logs(&Ledger::StoredSummary));
  if (!summary.has_records) return {};
  TF_ASSIGN(const Snapshot::ReadingBytes reading, from_logs(&Ledger::BytesToRead));
  std::shared_ptr<Pin> loan;
  if (reading.version > SealingBytes(site_.options) / 2) {
    TF_ASSIGN(loan, pace_.Borrow(floor, reading.version + reading.one_transaction));
  }
  TF_ASSIGN(const VersionRecords records, from_logs(&Ledger::Records));
  publisher_.ExpectDrafts();
  const sealed::RootSource roots = [&](Version, Version,
                                       const sealed::RootVisitor& visit) -> Status {
    TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(floor));
    TF_ASSIGN(const ByteList encoded, ReadShardRoots(gate_, *pass, floor, 1));
    TF_ASSIGN(const auto found, sealed::CheckShardRoots(encoded, {&records.header, 1}));
    visit(floor, found.front());
    return {};
  };
  const bool has_next = catalog.Find(Kind::kRecords, 0, Next(floor)) != nullptr;
  TF_ASSIGN(const ListedFile file,
            WriteFloor(workshop_, records, has_next ? RootsIn(workshop_, catalog) : roots));
  return publisher_.Publish({.added = {file}});
}

Status HorizonRaiser::ReadBack(Version first, Version last) {
  const sealed::Catalog catalog = *stores_.sealed().catalog().Pin();
  for (const ListedFile& file : catalog.files()) {
    const sealed::Description& range = file.description;
    // A shard's log may reach below the floor, as far as its base.
    const Version oldest =
        range.kind == Kind::kTable
            ? gate_.marker()->horizons[kStoreCount - kShardCount + range.shard].version
            : first;
    if (range.last >= oldest && range.first <= last) TF_TRY(publisher_.ReadBack(file));
  }
  return {};
}

}  // namespace tallyfold
