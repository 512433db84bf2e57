#include "engine/sealing/sealer.h"

#include <algorithm>

#include "base/check.h"
#include "engine/sealing/steps.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

constexpr std::uint64_t kLogBytesPerRoomByte = 4;
constexpr std::uint64_t kMemoryPerUnsealedByte = 16;
// The sealer is pressed while it has much to seal this many times in one interval. Marks then wait
// for several ranges.
constexpr std::int64_t kPressingTimes = 4;
constexpr std::uint64_t kRecordsBytesPerMarks = 40 << 20;
// About 70,000 transfers a second.
constexpr std::uint64_t kRaceBytes = 32 << 20;
constexpr Duration kRaceTime = std::chrono::seconds(1);
// A large version may wait for three.
constexpr std::int64_t kStuckIntervals = 5;
constexpr Duration kLeastStuckTime = std::chrono::seconds(5);
constexpr std::size_t kLargestNotedCertificateBytes = 4 << 10;

// Whether no file that a range may have holds this version or a later one.
bool EndsBefore(const sealed::Catalog& catalog, Version version) {
  return std::ranges::all_of(
      AllSeries(catalog, {Kind::kRecords, Kind::kTable, Kind::kMarks}),
      [&](const auto& all) { return all.back().description.last < version; });
}

std::size_t PipelineThreads(const EngineOptions& options) {
  return std::min(SealerThreads(options), options.threads / 2);
}

bool CanPipeline(const EngineOptions& options) {
  return PipelineThreads(options) > 1 && SealerBytes(options) >= RangePipeline::kLeastMemoryBytes;
}

// A backup of these files needs a certificate, even if the stores and the marker are lost.
void NoteCertificate(const OverallMarker& marker, SealedRange& range) {
  const std::string& certificate = marker.committed.certificate;
  if (!range.files.empty() && range.next == Next(marker.version()) &&
      certificate.size() <= kLargestNotedCertificateBytes) {
    range.files[0].certificate = certificate;
  }
}

}  // namespace

Sealer::Sealer(StoreSet& stores, Gate& gate, Committer& committer, const sealed::Workshop& workshop,
               BackgroundPace& pace, Publisher& publisher, const SealingRoom& room,
               IoBacklog& io_backlog, Host host)
    : site_(stores.site()),
      stores_(stores),
      gate_(gate),
      workshop_(workshop),
      pace_(pace),
      publisher_(publisher),
      room_(room),
      host_(std::move(host)),
      interval_(SealingInterval(site_.options)),
      brake_(stores, gate, pace, room, io_backlog),
      horizons_(stores, gate, committer, workshop, pace, publisher, marks_),
      seal_at_(site_.runtime.Now() + interval_) {
  // Long logs may be a backlog from before this start.
  const StoreSet::LogBytes logs = stores.MeasureLogs();
  written_when_sealed_ =
      logs.written_bytes - (logs.kept_bytes < kLongLogsBytes ? 0 : kLongLogsBytes);
}

Sealer::Demand::Demand(Sealer& sealer, Version goal) : sealer_(sealer) {
  sealer.is_demanded_ = true;
  sealer.goal_ = goal;
}

std::uint64_t Sealer::LoggedBytes() const {
  return stores_.ledger().store(LedgerPart::kWriteSets).log().flushed_position();
}

bool Sealer::HasLongLogs() const {
  return stores_.MeasureLogs().written_bytes - written_when_sealed_ >= kLongLogsBytes;
}

// The pipeline will soon be needed, and all that it has to catch up on costs reads.
bool Sealer::AreLogsRacing() {
  const Look now{site_.runtime.Now(), stores_.MeasureLogs().written_bytes};
  if (now.at - looked_.at < kRaceTime) return false;
  const Look before = std::exchange(looked_, now);
  const std::uint64_t spans = (now.at - before.at) / kRaceTime;
  return now.written_bytes - before.written_bytes >= spans * kRaceBytes &&
         CanPipeline(site_.options);
}

void Sealer::NoteSealing(bool was_much) {
  const Time now = site_.runtime.Now();
  if (was_much && now < seal_at_ - interval_ + interval_ / kPressingTimes)
    pace_.PressUntil(now + interval_ / kPressingTimes);
  seal_at_ = now + interval_;
  logged_when_sealed_ = LoggedBytes();
  written_when_sealed_ = stores_.MeasureLogs().written_bytes;
}

// One thread costs commits the least, so it works alone for as long as that keeps up.
bool Sealer::SetGoal(const OverallMarker& marker) {
  const Time now = site_.runtime.Now();
  const bool is_much =
      AreLogsRacing() || HasLongLogs() ||
      LoggedBytes() - logged_when_sealed_ >= site_.options.memory_bytes / kMemoryPerUnsealedByte;
  const bool is_due = is_much || now >= seal_at_;
  if (is_much && !goal_) alone_until_ = now + interval_ / kPressingTimes;
  // A duplicate that is set aside keeps its space until its versions are sealed again.
  for (const OlderRange& aside : marker.set_aside) {
    if (aside.last <= hurried_through_ || aside.last > marker.version()) continue;
    goal_ = hurried_through_ = marker.version();
  }
  if (is_due) NoteSealing(is_much);
  const bool hurries = pace_.IsPressed() || (goal_ && now >= alone_until_);
  if (is_due) goal_ = marker.version();
  if (goal_) host_.choose_workers(hurries ? SealerThreads(site_.options) : 1);
  return is_much || hurries;
}

Version Sealer::LastThatFits(Version first, Version last, std::uint64_t room_bytes) const {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  const std::uint64_t logged = Number(marker->version()) - Number(marker->log_floor()) + 1;
  const std::uint64_t version_bytes = stores_.MeasureLogs().kept_bytes / logged + 1;
  const std::uint64_t count = std::min(room_bytes / version_bytes, logged) * kLogBytesPerRoomByte;
  return std::min(last, Version{Number(first) + count});
}

sealed::Workshop Sealer::OwnWorkshop() const {
  sealed::Workshop workshop = workshop_;
  workshop.workers = pace_.workers();
  return workshop;
}

Status Sealer::Seal() {
  Status status = TakeStep();
  if (!status.ok()) has_failed_ = true;
  return status;
}

Status Sealer::TakeStep() {
  if (pipeline_) TF_TRY(TakeFromPipeline());
  if (pipeline_) return {};
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  const bool is_much = SetGoal(*marker);
  const std::optional<Version> goal = std::exchange(goal_, std::nullopt);
  if (!goal) return {};
  const sealed::Catalog catalog = Current();
  const sealed::Gap gap = sealed::FirstGap(catalog, marker->log_floor());
  brake_.NoteProgress(gap.first);
  if (gap.first > *goal || gap.first == unsealable_) return {};
  TF_ASSIGN(const std::uint64_t room_bytes, room_.ToSeal());
  if (room_bytes < kLeastRoomBytes) {
    goal_ = goal;
    has_failed_ = true;
    return {};
  }
  has_failed_ = false;
  const bool wants_pipeline =
      site_.options.tuning.pipeline_bytes > 0 || (is_much && CanPipeline(site_.options));
  if (wants_pipeline && StartPipeline(catalog, gap.first, room_bytes)) return {};

  const std::uint64_t range_bytes =
      std::min(host_.memory_bytes(), std::max(room_bytes / kRoomPerRangeByte, 2 * kLeastRoomBytes));
  const Version last = LastThatFits(gap.first, gap.last.value_or(marker->version()), room_bytes);
  publisher_.ExpectDrafts();
  TF_ASSIGN(SealedRange range, SealRange(gate_, OwnWorkshop(), pace_,
                                         {.first = gap.first, .memory_bytes = range_bytes}, last));
  NoteCertificate(*marker, range);
  // A file that was lost leaves a gap in its own series alone.
  std::erase_if(range.files, [&](const ListedFile& file) {
    return catalog.Find(file.description.kind, file.description.shard, gap.first) != nullptr;
  });
  if (!range.files.empty()) TF_TRY(publisher_.Publish({.added = range.files}));
  brake_.NoteProgress(range.next);
  if (range.obstacle.code() == Code::kMismatch) unsealable_ = range.next;
  if (range.obstacle.code() == Code::kPruned) return {};
  if (range.obstacle.code() == Code::kNotReady) {
    seal_at_ = site_.runtime.Now() + interval_;
    return {};
  }
  TF_TRY(range.obstacle);
  if (gap.last || range.next <= *goal) {
    goal_ = goal;
    host_.on_work();
  }
  return {};
}

bool Sealer::StartPipeline(const sealed::Catalog& catalog, Version first,
                           std::uint64_t room_bytes) {
  const auto memory_bytes = [this] {
    const std::uint64_t tuned_bytes = site_.options.tuning.pipeline_bytes;
    return tuned_bytes > 0 ? tuned_bytes : host_.memory_bytes();
  };
  if (is_demanded_ || AreCommitsUrgent(site_.options) || first <= unpiped_through_ ||
      !EndsBefore(catalog, first) || !RangePipeline::HasRoom(room_bytes, memory_bytes())) {
    return false;
  }
  pipeline_ = std::make_unique<RangePipeline>(
      stores_, gate_, room_,
      RangePipeline::Host{.memory_bytes = memory_bytes,
                          .on_progress = std::bind_front(&CommitBrake::NoteProgress, &brake_)},
      first, std::max<std::size_t>(PipelineThreads(site_.options), 2));
  return true;
}

Status Sealer::TakeFromPipeline() {
  const sealed::Catalog catalog = Current();
  // A file that was lost has left a gap, which must be sealed first.
  const bool must_end = is_demanded_ || sealed::FirstGap(catalog, gate_.marker()->log_floor()).last;
  if (must_end) pipeline_->Drain(host_.given_up);
  RangePipeline::Output output = pipeline_->Take();

  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  sealed::CatalogChange change;
  Status obstacle;
  for (auto& [range, drafts] : output.ranges) {
    NoteCertificate(*marker, range);
    change.added.insert(change.added.end(), range.files.begin(), range.files.end());
    obstacle = range.obstacle;
  }
  // Mending may have listed a peer's file that reaches further.
  const bool fits = change.added.empty() || EndsBefore(catalog, change.added[0].description.first);
  Status published;
  if (fits && !change.added.empty()) {
    published = publisher_.Publish(change);
    NoteSealing(/*was_much=*/true);
    host_.choose_workers(pace_.IsPressed() ? SealerThreads(site_.options) : 1);
  }
  const bool has_trouble = !fits || !published.ok() || !obstacle.ok();
  if (!output.has_ended && !must_end && !has_trouble) return {};

  pipeline_.reset();
  if (has_trouble) unpiped_through_ = marker->version();
  // The caller's thread seals what is left, and so meets and reports any obstacle that lasts.
  if (has_trouble || must_end) goal_ = marker->version();
  TF_TRY(published);
  const Code code = obstacle.code();
  const bool is_usual = code == Code::kOverloaded || code == Code::kPruned ||
                        code == Code::kNotReady || code == Code::kMismatch;
  return is_usual ? publisher_.Settle() : obstacle;
}

void Sealer::WarnIfStuck() {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  const Version unsealed =
      sealed::FirstGap(*stores_.sealed().catalog().Pin(), marker->log_floor()).first;
  const Time now = site_.runtime.Now();
  if (has_failed_ || unsealed > marker->version() || unsealed != watched_.version) {
    watched_ = {unsealed, now, std::max(kLeastStuckTime, kStuckIntervals * interval_)};
  }
  if (now - watched_.since < watched_.patience) return;
  watched_.patience *= 2;
  site_.runtime.Log(
      Severity::kWarning,
      fmt::format("version {} has waited {} s to be sealed, and the logs grow meanwhile. "
                  "A read or a write may have hung: check the disk",
                  Number(unsealed), (now - watched_.since) / std::chrono::seconds(1)));
}

Status Sealer::RaiseHorizons() {
  TF_ASSIGN(const std::uint64_t room_bytes, room_.ToSeal());
  return horizons_.RaiseIfDue(room_bytes < kRoomPerRangeByte * SealerBytes(site_.options));
}

Status Sealer::SealMarks() {
  const sealed::Catalog catalog = Current();
  const Version floor = gate_.marker()->floor;
  const Status status = [&]() -> Status {
    TF_ASSIGN(const bool gathers, pace_.IsPressed() ? room_.Has(kLongLogsBytes) : false);
    TF_ASSIGN(const std::vector<sealed::Description> wanted,
              marks_.Wanted(catalog, gathers ? kRecordsBytesPerMarks : 0));
    if (wanted.empty()) return {};
    if (gathers && goal_ && catalog.Find(Kind::kRecords, 0, Next(wanted[0].last)) == nullptr)
      return {};
    TF_ASSIGN(const std::uint64_t room_bytes, room_.ToSeal());
    if (room_bytes == 0) return {};
    publisher_.ExpectDrafts();
    // The pipeline is using most of the memory.
    const std::uint64_t memory_bytes = host_.memory_bytes() / (pipeline_ ? 4 : 1);
    TF_ASSIGN(
        std::vector<ListedFile> files,
        sealed::WriteMarks(OwnWorkshop(), wanted, std::bind_front(&MarksSealer::Fill, &marks_),
                           floor, sealed::RootsIn(workshop_, catalog), memory_bytes));
    host_.on_work();
    return publisher_.Publish({.added = std::move(files)});
  }();
  return status.code() == Code::kPruned ? Status() : Doubt(stores_, workshop_, status, {});
}

}  // namespace tallyfold
