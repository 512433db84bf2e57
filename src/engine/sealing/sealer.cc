#include "engine/sealing/sealer.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/io_purpose.h"
#include "base/shortage.h"
#include "engine/sealing/seal_range.h"
#include "engine/sealing/steps.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

constexpr Duration kLookInterval = std::chrono::seconds(1);
constexpr Duration kDelayStep = std::chrono::milliseconds(200);
constexpr Duration kLongestRetryPause = std::chrono::minutes(10);
constexpr Duration kTurnOfMending = std::chrono::seconds(10);
constexpr unsigned kMostTurnsOfMending = 2;
constexpr Duration kPauseBetweenScrubs = std::chrono::minutes(1);
constexpr std::uint64_t kRoomPerRangeByte = 3;
constexpr std::uint64_t kLogBytesPerRoomByte = 4;
constexpr std::uint64_t kMemoryPerUnsealedByte = 16;
constexpr std::uint64_t kMostThreads = 8;
// Each takes about a MiB, from the quarter that a range's tables leave.
constexpr std::uint64_t kMemoryPerThreadBytes = 4 << 20;
// The sealer is pressed while it has much to seal this many times in one interval. Marks then
// wait for several ranges.
constexpr std::int64_t kPressingTimes = 4;
constexpr std::uint64_t kRecordsBytesPerMarks = 40 << 20;
constexpr std::size_t kLargestNotedCertificateBytes = 4 << 10;

}  // namespace

std::unique_ptr<Sealer> Sealer::Start(StoreSet& stores, Gate& gate, Committer& committer) {
  if (stores.state().HistoryOf(0) == nullptr) return nullptr;
  stores.site().damage.FindFrames(stores.ledger(), stores.stores());
  return std::unique_ptr<Sealer>(new Sealer(stores, gate, committer));
}

Sealer::Sealer(StoreSet& stores, Gate& gate, Committer& committer)
    : site_(stores.site()),
      stores_(stores),
      gate_(gate),
      committer_(committer),
      memory_bytes_(SealerBytes(site_.options)),
      interval_(std::chrono::milliseconds(std::max(site_.options.tuning.seal_interval_ms, 1U))),
      pace_(site_, gate, [&committer] { return committer.busy_time(); }),
      paced_disk_(site_.disk,
                  [this] {
                    const auto& should_stop = site_.options.should_stop;
                    return !pace_.Yield().ok() || (is_awaited_ && should_stop && should_stop());
                  }),
      workshop_(stores.sealed().WorkshopOn(paced_disk_, &cold_disk_)),
      publisher_(stores, gate, committer, workshop_),
      // Long logs may be a backlog from before this start.
      seal_at_(site_.runtime.Now() +
               (stores.MeasureLogs().kept_bytes < kLongLogsBytes ? interval_ : Duration::zero())),
      logged_when_sealed_(LoggedBytes()),
      has_more_(stores.opened_at().catalog != Hash{}),
      scrub_at_(site_.runtime.Now() + kPauseBetweenScrubs),
      thread_(site_.runtime.Spawn("sealer", [this] { Run(); })) {}

Sealer::~Sealer() {
  pace_.Stop();
  thread_.reset();
}

// A step that keeps failing is tried ever less often, and holds no other back.
void Sealer::Run() {
  const IoPurposeScope purpose(IoPurpose::kSealing, &io_backlog_);
  struct Step {
    Status (Sealer::*run)();
    Time retry_at{};
    Duration pause = kLookInterval;
  };
  auto steps = std::to_array<Step>({{&Sealer::Mend},
                                    {&Sealer::Drop},
                                    {&Sealer::JoinRanges},
                                    {&Sealer::DropRanges},
                                    {&Sealer::Seal},
                                    {&Sealer::SealMarks},
                                    {&Sealer::RaiseHorizons},
                                    {&Sealer::AddDigests},
                                    {&Sealer::Merge},
                                    {&Sealer::KeepSeams},
                                    {&Sealer::MergeMarks},
                                    {&Sealer::TakeSnapshot},
                                    {&Sealer::MoveCold},
                                    {&Sealer::ScrubCatalog}});
  while (has_more_.exchange(false) || pace_.Rest(std::min(interval_, kLookInterval))) {
    for (Step& step : steps) {
      if (site_.runtime.Now() < step.retry_at) continue;
      const std::lock_guard lock(step_mutex_);
      if (pace_.stopping()) return;
      Status status = publisher_.Settle();
      if (status.ok()) status = (this->*step.run)();
      if (!pace_.Yield().ok() || !committer_.error().ok()) return;
      step.pause = status.ok() ? kLookInterval : std::min(2 * step.pause, kLongestRetryPause);
      if (status.ok()) continue;
      step.retry_at = site_.runtime.Now() + step.pause;
      // Commits report a full disk.
      if (status.code() == Code::kDiskFull) continue;
      site_.runtime.Log(Severity::kWarning, status.During("sealing history").ToString());
    }
  }
}

Status Sealer::SealAll() {
  const std::lock_guard lock(step_mutex_);
  alone_until_ = {};
  pace_.EndRest();
  const Version committed = gate_.marker()->version();
  goal_ = committed;
  TF_TRY(Exhaust({&Sealer::Mend, &Sealer::Seal, &Sealer::SealMarks, &Sealer::AddDigests,
                  &Sealer::Merge, &Sealer::KeepSeams, &Sealer::MergeMarks}));
  return horizons_.RaiseNow(committed);
}

Result<bool> Sealer::SealForRoom() {
  const IoBacklog::Awaited awaited(io_backlog_);
  const std::shared_ptr<const OverallMarker> before = gate_.marker();
  const std::lock_guard lock(step_mutex_);
  goal_ = before->version();
  // A later version would take room, and free no log.
  Status status =
      BorrowingThrough(horizons_.Highest(before->version()), [this] { return ShortenLogs(); });
  if (status.ok()) status = horizons_.RaiseNow(before->version());
  pace_.EndRest();
  if (status.code() == Code::kIo || status.code() == Code::kOverloaded) return status;
  const std::shared_ptr<const OverallMarker> after = gate_.marker();
  return after->horizons != before->horizons || after->catalog != before->catalog;
}

Status Sealer::Exhaust(std::initializer_list<Status (Sealer::*)()> steps) {
  for (const auto step : steps) {
    for (has_more_ = true; has_more_.exchange(false);) {
      TF_TRY(publisher_.Settle());
      TF_TRY((this->*step)());
    }
  }
  return {};
}

Status Sealer::InTurn(const std::function<Status()>& step, const std::function<bool()>& given_up) {
  while (!step_mutex_.LockBy(site_.runtime.Now() + kLookInterval / 10)) {
    if (given_up && given_up()) return Error(Code::kCancelled, "gave up waiting for the sealer");
  }
  const std::lock_guard lock(step_mutex_, std::adopt_lock);
  if (pace_.stopping()) return Error(Code::kNotReady, "the engine is recovering");
  TF_TRY(publisher_.Settle());
  return step();
}

Status Sealer::BorrowingThrough(Version last, const std::function<Status()>& step) {
  pace_.BorrowAtOnceThrough(last);
  Status status = step();
  pace_.BorrowAtOnceThrough(std::nullopt);
  return status;
}

Status Sealer::ForDiscard(const std::function<Status()>& step) {
  return InTurn([&] {
    pace_.EndRest();
    return BorrowingThrough(gate_.marker()->version(), step);
  });
}

Status Sealer::SealToStandAlone() {
  is_awaited_ = true;
  return ForDiscard([&]() -> Status {
    const std::shared_ptr<const OverallMarker> marker = gate_.marker();
    goal_ = marker->version();
    // The logs and bases that could replace a lost file are about to go.
    const Status mended = Exhaust({&Sealer::Mend});
    // Whatever has been sealed is still worth its snapshots.
    const Status sealed = Exhaust({&Sealer::Seal, &Sealer::SealMarks});
    const Status floor_sealed = horizons_.SealFloor();
    TF_TRY(publisher_.Settle());
    const auto steps = {mended, sealed, floor_sealed, ranges_.StandAlone()};
    // A discard goes on after damage, which must therefore hide no other error.
    for (const Status& step : steps) TF_TRY(IsSealedDamage(step) ? Status() : step);
    // What sealing has only put off looks like a lost file to the later steps.
    const Version unsealed = sealed::FirstGap(Current(), gate_.marker()->log_floor()).first;
    if (sealed.ok() && unsealed <= marker->version() && unsealed != unsealable_) {
      return goal_ ? Error(Code::kDiskFull, "the disk has no room to seal")
                   : Error(Code::kNotReady, "sealing was interrupted");
    }
    for (const Status& step : steps) TF_TRY(step);
    if (unsealable_ > marker->floor) {
      return Error(Code::kMismatch, "the stores disagree on version {}", Number(*unsealable_));
    }
    TF_TRY(horizons_.ReadBack(marker->log_floor(), marker->version()));
    if (stores_.damaged() || !site_.lost_files.List().empty()) {
      return Error(Code::kCorrupt, "damage has yet to be mended");
    }
    Stop();
    return {};
  });
}

Status Sealer::SetAsideBeyondDamage() {
  return ForDiscard([&] { return ranges_.SetAsideBeyondDamage(); });
}

Status Sealer::AddOlder(OlderBatch batch) {
  const auto add = [&] {
    // More is coming, and waits for each merge.
    workshop_.workers = pace_.Hurry(std::min(kMostThreads, memory_bytes_ / kMemoryPerThreadBytes));
    return ranges_.Add(std::move(batch));
  };
  return InTurn(add, batch.given_up);
}

Status Sealer::AddStart(const ListedFile& snapshot) {
  return InTurn([&] { return ranges_.AddStart(snapshot); });
}

Status Sealer::AddMarks(const ListedFile& file, const std::function<bool()>& given_up) {
  return InTurn([&] { return ranges_.AddStart(file); }, given_up);
}

Status Sealer::Join() {
  return InTurn([&] { return ranges_.Join(); });
}

Status Sealer::Bridge(const Header& last, const Header& anchor, std::span<const Hash> path) {
  return InTurn([&] { return ranges_.Bridge(last, anchor, path); });
}

Status Sealer::Mend() {
  site_.damage.FindFrames(stores_.ledger(), stores_.stores());
  if (turns_of_mending_ == kMostTurnsOfMending) return {};
  ++turns_of_mending_;
  Status status = MendForATurn();
  --turns_of_mending_;
  return status;
}

// Under load the other steps take long, and a lost folder may have held thousands of files.
Status Sealer::MendForATurn() {
  for (const Time until = site_.runtime.Now() + kTurnOfMending; site_.runtime.Now() < until;) {
    TF_TRY(publisher_.Settle());
    TF_ASSIGN(const bool has_mended, mender_.Mend(BytesToSeal()));
    if (!has_mended) break;
    has_more_ = true;
    TF_TRY(pace_.Yield());
  }
  return {};
}

Status Sealer::ShortenLogs() {
  for (const auto step : {&Sealer::Seal, &Sealer::SealMarks, &Sealer::RaiseHorizons}) {
    TF_TRY(pace_.Yield());
    TF_TRY(publisher_.Settle());
    TF_TRY((this->*step)());
  }
  return {};
}

// Says whether every step succeeded.
bool Sealer::MendAndDrop() {
  const auto run = [&](Status (Sealer::*step)()) {
    return pace_.Yield().ok() && publisher_.Settle().ok() && (this->*step)().ok();
  };
  const auto is_older = [](std::span<const ListedFile> files) {
    return !files.empty() && files.back().range != sealed::kLiveRange;
  };
  const bool has_dropped = run(&Sealer::Drop);
  const bool has_dropped_ranges =
      std::ranges::any_of(spared_, is_older) || run(&Sealer::DropRanges);
  return run(&Sealer::Mend) && has_dropped && has_dropped_ranges;
}

Status Sealer::BesideSealing(const std::function<Status()>& work) {
  Runtime& runtime = site_.runtime;
  std::mutex mutex;  // Guards the outcome.
  const std::unique_ptr<Condition> ended = runtime.NewCondition();
  std::optional<Status> outcome;
  ++long_works_;
  publisher_.SpareDrafts(true);
  const auto run = [&] {
    const IoPurposeScope purpose(IoPurpose::kMerging, &io_backlog_);
    Status result = work();
    const std::lock_guard lock(mutex);
    outcome.emplace(std::move(result));
    ended->NotifyAll();
  };
  std::unique_ptr<Thread> thread;
  if (!UnlessRefusedAThread([&] { thread = runtime.Spawn("sealer", run); }).ok()) run();
  // Short work has the memory to itself. A step that fails here is reported in its own turn.
  const Time long_at = runtime.Now() + interval_;
  Time mend_at = runtime.Now() + kTurnOfMending;
  Duration mending_pause = kTurnOfMending;
  for (Duration pause = goal_ && pace_.IsPressed() ? Duration::zero() : kLookInterval;;) {
    std::unique_lock lock(mutex);
    if (ended->WaitUntil(lock, runtime.Now() + pause, [&] { return outcome.has_value(); })) break;
    lock.unlock();
    if (runtime.Now() >= mend_at) {
      mending_pause =
          MendAndDrop() ? kTurnOfMending : std::min(2 * mending_pause, kLongestRetryPause);
      mend_at = runtime.Now() + mending_pause;
    }
    const bool can_wait = runtime.Now() < long_at && !HasMuchToSeal() && !pace_.IsPressed();
    if (pause > Duration::zero() && can_wait) continue;
    if (ShortenLogs().ok()) {
      pause = has_more_.exchange(false) ? Duration::zero() : kLookInterval;
    } else {
      pause = std::clamp(2 * pause, 2 * kLookInterval, kLongestRetryPause);
    }
  }
  thread.reset();
  publisher_.SpareDrafts(--long_works_ > 0);
  return *std::move(outcome);
}

Status Sealer::RunSparing(std::span<const ListedFile> files, const std::function<Status()>& work) {
  spared_.push_back(files);
  Status status = BesideSealing(work);
  spared_.pop_back();
  return status;
}

Status Sealer::RunBesideSealing(const std::function<Status()>& work) {
  return RunSparing(Current().listed(), work);
}

bool Sealer::HasMuchToSeal() const {
  return stores_.MeasureLogs().written_bytes - written_when_sealed_ >= kLongLogsBytes;
}

// One thread costs commits the least, so it works alone for as long as that keeps up.
void Sealer::ChooseWorkers() {
  if (long_works_ > 0 && workshop_.workers != nullptr) return;
  const bool hurries = pace_.IsPressed() || (goal_ && site_.runtime.Now() >= alone_until_);
  pace_.Hurry(hurries ? std::min(kMostThreads, memory_bytes_ / kMemoryPerThreadBytes) : 1);
  if (long_works_ == 0) workshop_.workers = pace_.workers();
}

sealed::Workshop Sealer::OwnWorkshop() const {
  sealed::Workshop workshop = workshop_;
  workshop.workers = pace_.workers();
  return workshop;
}

std::uint64_t Sealer::LoggedBytes() const {
  return stores_.ledger().store(LedgerPart::kWriteSets).log().flushed_position();
}

Status Sealer::Drop() {
  const sealed::Catalog catalog = Current();
  sealed::CatalogChange change{.expired_through = stores_.sealed().unread_below()};
  std::set<sealed::Identity> spared;
  for (const std::span<const ListedFile> files : spared_) {
    for (const ListedFile& file : files) spared.insert(file.identity);
  }
  for (const std::span<const ListedFile> series :
       AllSeries(catalog, {Kind::kRecords, Kind::kTable, Kind::kMarks, Kind::kSnapshot})) {
    const sealed::Description& first = series.front().description;
    std::optional<Version> base;
    if (FormOf(first.kind) == Kind::kTable) {
      base = stores_.state().HistoryOf(first.shard)->base_version();
    }
    for (const ListedFile& file : sealed::Expired(series, change.expired_through, base)) {
      if (spared.contains(file.identity)) break;
      change.retired.push_back(file.identity);
    }
  }
  return change.retired.empty() ? Status() : publisher_.Expire(change);
}

Backlog::Sample Sealer::SampleLogs() const {
  const StoreSet::LogBytes logs = stores_.MeasureLogs();
  return {site_.runtime.Now(), logs.written_bytes, logs.kept_bytes};
}

void Sealer::ReportBacklog() {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  const auto versions_from = [&](Version first) {
    return static_cast<double>(Number(marker->version()) + 1) - static_cast<double>(Number(first));
  };
  const double share = versions_from(std::max(first_unsealed_.load(), marker->log_floor())) /
                       std::max(versions_from(marker->log_floor()), 1.0);
  constexpr auto kLong = static_cast<double>(kLongLogsBytes);
  io_backlog_.Set(share * static_cast<double>(stores_.MeasureLogs().kept_bytes), kLong / 2,
                  2 * kLong);
}

void Sealer::PaceCommits() {
  ReportBacklog();
  const Time now = site_.runtime.Now();
  // One range may take the sealer many intervals, so it cannot watch itself.
  if (Time due = watch_backlog_at_;
      now >= due && watch_backlog_at_.compare_exchange_strong(due, now + interval_)) {
    const bool slowed = backlog_.slows_commits();
    pace_.SetLosingGround(backlog_.Observe(SampleLogs(), has_caught_up_.exchange(false)));
    if (!slowed && backlog_.slows_commits()) {
      site_.runtime.Log(Severity::kWarning, "sealing cannot keep up, so commits are slowed");
    }
  }
  if (!backlog_.slows_commits()) return;
  const IoBacklog::Awaited awaited(io_backlog_);
  const auto& should_stop = site_.options.should_stop;
  for (Duration left = backlog_.Delay(SampleLogs()); left > Duration::zero(); left -= kDelayStep) {
    site_.runtime.Sleep(std::min(left, kDelayStep));
    // This block may hold the very memory that the sealer needs.
    if (has_caught_up_ || pace_.awaits_loan() || pace_.stopping() || (should_stop && should_stop()))
      break;
  }
}

Version Sealer::LastThatFits(Version first, Version last, std::uint64_t room_bytes) const {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  const std::uint64_t logged = Number(marker->version()) - Number(marker->log_floor()) + 1;
  const std::uint64_t version_bytes = stores_.MeasureLogs().kept_bytes / logged + 1;
  const std::uint64_t count = std::min(room_bytes / version_bytes, logged) * kLogBytesPerRoomByte;
  return std::min(last, Version{Number(first) + count});
}

Status Sealer::Seal() {
  if (!goal_) has_caught_up_ = true;
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  const bool is_much = HasMuchToSeal() || LoggedBytes() - logged_when_sealed_ >=
                                              site_.options.memory_bytes / kMemoryPerUnsealedByte;
  const bool is_due = site_.runtime.Now() >= seal_at_;
  const Time soon = site_.runtime.Now() + interval_ / kPressingTimes;
  if (is_much && site_.runtime.Now() < seal_at_ - interval_ + interval_ / kPressingTimes) {
    pace_.PressUntil(soon);
  }
  if (is_much && !goal_) alone_until_ = soon;
  // A duplicate that is set aside keeps its space until its versions are sealed again.
  for (const OlderRange& aside : marker->set_aside) {
    if (aside.last <= hurried_through_ || aside.last > marker->version()) continue;
    goal_ = hurried_through_ = marker->version();
  }
  if (is_much || goal_ || is_due) ChooseWorkers();
  if (is_much || is_due) {
    goal_ = marker->version();
    seal_at_ = site_.runtime.Now() + interval_;
    logged_when_sealed_ = LoggedBytes();
    written_when_sealed_ = stores_.MeasureLogs().written_bytes;
  }
  const std::optional<Version> goal = std::exchange(goal_, std::nullopt);
  if (!goal) return {};
  const sealed::Catalog catalog = Current();
  const sealed::Gap gap = sealed::FirstGap(catalog, marker->log_floor());
  first_unsealed_ = gap.first;
  if (gap.first > *goal || gap.first == unsealable_) return {};
  TF_ASSIGN(const std::uint64_t room_bytes, room_.ToSeal());
  if (room_bytes < kLeastRoomBytes) {
    goal_ = goal;
    return {};
  }
  const std::uint64_t range_bytes =
      std::min(BytesToSeal(), std::max(room_bytes / kRoomPerRangeByte, 2 * kLeastRoomBytes));
  const Version last = LastThatFits(gap.first, gap.last.value_or(marker->version()), room_bytes);

  publisher_.ExpectDrafts();
  TF_ASSIGN(SealedRange range,
            SealRange(gate_, OwnWorkshop(), pace_, gap.first, last, range_bytes));
  const Version next = range.files.empty() ? gap.first : Next(range.files[0].description.last);
  // A backup of these files needs a certificate, even if the stores and the marker are lost.
  if (const std::string& certificate = marker->committed.certificate;
      next > marker->version() && certificate.size() <= kLargestNotedCertificateBytes) {
    range.files[0].certificate = certificate;
  }
  // A file that was lost leaves a gap in its own series alone.
  std::erase_if(range.files, [&](const ListedFile& file) {
    return catalog.Find(file.description.kind, file.description.shard, gap.first) != nullptr;
  });
  TF_TRY(TryEach(workshop_.workers, range.files.size(), [&](std::size_t index) {
    ListedFile& file = range.files[index];
    if (file.description.kind != Kind::kTable) return Status();
    // A span only saves reads, and the floor may have passed the range.
    if (const auto span = LogSpanOf(file.description); span.ok()) file.log_span = *span;
    return Status();
  }));
  if (!range.files.empty()) TF_TRY(publisher_.Publish({.added = range.files}));
  first_unsealed_ = next;
  if (range.obstacle.code() == Code::kMismatch) unsealable_ = next;
  if (range.obstacle.code() == Code::kPruned) return {};
  if (range.obstacle.code() == Code::kNotReady) {
    seal_at_ = site_.runtime.Now() + interval_;
    return {};
  }
  TF_TRY(range.obstacle);
  if (gap.last || next <= *goal) {
    goal_ = goal;
    has_more_ = true;
  }
  return {};
}

Result<sealed::LogSpan> Sealer::LogSpanOf(const sealed::Description& table) {
  TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(Previous(table.first)));
  const std::unique_ptr<ShardHistory> history = stores_.state().HistoryOf(table.shard);
  sealed::LogSpan span;
  TF_ASSIGN(span.begin, stores_.Watch(history->LogEnd(Previous(table.first))));
  TF_ASSIGN(span.end, stores_.Watch(history->LogEnd(table.last)));
  return span;
}

Status Sealer::KeepSeams() {
  const Status kept = seams_.Keep(Current());
  // Raising the horizons frees space, so it must not wait for that.
  return kept.code() == Code::kDiskFull ? Status() : kept;
}

Status Sealer::RaiseHorizons() {
  TF_ASSIGN(const std::uint64_t room_bytes, room_.ToSeal());
  return horizons_.RaiseIfDue(room_bytes < kRoomPerRangeByte * memory_bytes_);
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
    TF_ASSIGN(
        std::vector<ListedFile> files,
        sealed::WriteMarks(OwnWorkshop(), wanted, std::bind_front(&MarksSealer::Fill, &marks_),
                           floor, sealed::RootsIn(workshop_, catalog), BytesToSeal()));
    has_more_ = true;
    return publisher_.Publish({.added = std::move(files)});
  }();
  return status.code() == Code::kPruned ? Status() : Doubt(stores_, workshop_, status, {});
}

Status Sealer::AddDigests() {
  return InEachPart(gate_, publisher_, [&](const Part& part) -> Status {
    TF_ASSIGN(const bool has_worked, digests_.Step(part));
    if (has_worked) has_more_ = true;
    return {};
  });
}

Status Sealer::ScrubCatalog() {
  if (site_.options.scrub_bytes_per_second == 0 || site_.runtime.Now() < scrub_at_) return {};
  scrub_at_ = site_.runtime.Now() + kPauseBetweenScrubs;
  return publisher_.ScrubCatalog();
}

}  // namespace tallyfold
