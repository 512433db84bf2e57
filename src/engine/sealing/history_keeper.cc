#include "engine/sealing/history_keeper.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/io_purpose.h"
#include "base/shortage.h"
#include "engine/sealing/steps.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

constexpr Duration kLookInterval = std::chrono::seconds(1);
constexpr Duration kLongestRetryPause = std::chrono::minutes(10);
constexpr Duration kTurnOfMending = std::chrono::seconds(10);
constexpr unsigned kMostTurnsOfMending = 2;
constexpr Duration kLongestMergeDelay = std::chrono::seconds(15);
constexpr Duration kPauseBetweenScrubs = std::chrono::minutes(1);
constexpr std::size_t kFilesPerScrubPause = 16 << 10;  // Both copies of their list take 6 MB.

}  // namespace

std::unique_ptr<HistoryKeeper> HistoryKeeper::Start(StoreSet& stores, Gate& gate,
                                                    Committer& committer) {
  if (stores.state().HistoryOf(0) == nullptr) return nullptr;
  stores.site().damage.FindFrames(stores.ledger(), stores.stores());
  return std::unique_ptr<HistoryKeeper>(new HistoryKeeper(stores, gate, committer));
}

HistoryKeeper::HistoryKeeper(StoreSet& stores, Gate& gate, Committer& committer)
    : site_(stores.site()),
      stores_(stores),
      gate_(gate),
      committer_(committer),
      memory_bytes_(SealerBytes(site_.options)),
      interval_(SealingInterval(site_.options)),
      pace_(site_, gate, [&committer] { return committer.busy_time(); }),
      workshop_(stores.sealed().WorkshopOn(paced_disk_, &cold_disk_)),
      publisher_(stores, gate, committer, workshop_),
      has_more_(stores.opened_at().catalog != Hash{}),
      scrub_at_(site_.runtime.Now() + kPauseBetweenScrubs),
      thread_(site_.runtime.Spawn("sealer", [this] { Run(); })) {}

HistoryKeeper::~HistoryKeeper() {
  pace_.Stop();
  thread_.reset();
}

// A step that keeps failing is tried ever less often, and holds no other back.
void HistoryKeeper::Run() {
  const IoPurposeScope purpose(IoPurpose::kSealing, &io_backlog_);
  struct Step {
    Status (HistoryKeeper::*run)();
    Time retry_at{};
    Duration pause = kLookInterval;
  };
  // A busy node needs some seconds to find that it is pressed. Until then the usual rule would
  // rewrite every stack, just when the caches are cold.
  const bool was_busy = stores_.MeasureLogs().kept_bytes >= kLongLogsBytes / 4;
  const Time merge_at =
      was_busy ? site_.runtime.Now() + std::min(interval_ / 4, kLongestMergeDelay) : Time{};
  auto steps = std::to_array<Step>({{&HistoryKeeper::Mend},
                                    {&HistoryKeeper::Drop},
                                    {&HistoryKeeper::JoinRanges},
                                    {&HistoryKeeper::DropRanges},
                                    {&HistoryKeeper::Seal},
                                    {&HistoryKeeper::SealMarks},
                                    {&HistoryKeeper::RaiseHorizons},
                                    {&HistoryKeeper::AddDigests},
                                    {&HistoryKeeper::Merge, merge_at},
                                    {&HistoryKeeper::KeepSeams},
                                    {&HistoryKeeper::MergeMarks, merge_at},
                                    {&HistoryKeeper::TakeSnapshot},
                                    {&HistoryKeeper::MoveCold},
                                    {&HistoryKeeper::ScrubCatalog}});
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

bool HistoryKeeper::IsGivenUp() const {
  const auto& should_stop = site_.options.should_stop;
  return pace_.stopping() || (is_awaited_ && should_stop && should_stop());
}

Status HistoryKeeper::SealAll() {
  const std::lock_guard lock(step_mutex_);
  sealer_.TakeWorkersAtOnce();
  pace_.EndRest();
  const Version committed = gate_.marker()->version();
  const Sealer::Demand demand(sealer_, committed);
  TF_TRY(Exhaust({&HistoryKeeper::Mend, &HistoryKeeper::Seal, &HistoryKeeper::SealMarks,
                  &HistoryKeeper::AddDigests, &HistoryKeeper::Merge, &HistoryKeeper::KeepSeams,
                  &HistoryKeeper::MergeMarks}));
  return sealer_.horizons().RaiseNow(committed);
}

Result<bool> HistoryKeeper::SealForRoom() {
  const IoBacklog::Awaited awaited(io_backlog_);
  const std::shared_ptr<const OverallMarker> before = gate_.marker();
  const std::lock_guard lock(step_mutex_);
  Status status = SealToFreeLogs(before->version());
  if (status.code() == Code::kIo || status.code() == Code::kOverloaded) return status;
  const std::shared_ptr<const OverallMarker> after = gate_.marker();
  return after->horizons != before->horizons || after->catalog != before->catalog;
}

void HistoryKeeper::PaceCommits() {
  sealer_.brake().Apply();
  if (!sealer_.brake().IsShortOfRoom()) return;
  // The block that waits here may hold the very memory that the sealer would borrow.
  const auto given_up = [this] {
    const auto& should_stop = site_.options.should_stop;
    return pace_.awaits_loan() || long_works_ > 0 || (should_stop && should_stop());
  };
  const auto seal = [this] {
    const IoBacklog::Awaited awaited(io_backlog_);
    pace_.RefuseLoans(true);
    Status status = SealToFreeLogs(gate_.marker()->version());
    pace_.RefuseLoans(false);
    return status;
  };
  // The keeper's own thread meets any error again, and reports it.
  std::ignore = InTurn(seal, given_up);
}

Status HistoryKeeper::SealToFreeLogs(Version committed) {
  const Sealer::Demand demand(sealer_, committed);
  HorizonRaiser& horizons = sealer_.horizons();
  // A later version would take room, and free no log.
  Status status = BorrowingThrough(horizons.Highest(committed), [this] { return ShortenLogs(); });
  if (status.ok()) status = horizons.RaiseNow(committed);
  pace_.EndRest();
  return status;
}

Status HistoryKeeper::Exhaust(std::initializer_list<Status (HistoryKeeper::*)()> steps) {
  for (const auto step : steps) {
    for (has_more_ = true; has_more_.exchange(false);) {
      TF_TRY(publisher_.Settle());
      TF_TRY((this->*step)());
    }
  }
  return {};
}

Status HistoryKeeper::InTurn(const std::function<Status()>& step,
                             const std::function<bool()>& given_up) {
  while (!step_mutex_.LockBy(site_.runtime.Now() + kLookInterval / 10)) {
    if (given_up && given_up()) return Error(Code::kCancelled, "gave up waiting for the sealer");
  }
  const std::lock_guard lock(step_mutex_, std::adopt_lock);
  if (pace_.stopping()) return Error(Code::kNotReady, "the engine is recovering");
  TF_TRY(publisher_.Settle());
  return step();
}

Status HistoryKeeper::BorrowingThrough(Version last, const std::function<Status()>& step) {
  pace_.BorrowAtOnceThrough(last);
  Status status = step();
  pace_.BorrowAtOnceThrough(std::nullopt);
  return status;
}

Status HistoryKeeper::ForDiscard(const std::function<Status()>& step) {
  return InTurn([&] {
    pace_.EndRest();
    return BorrowingThrough(gate_.marker()->version(), step);
  });
}

Status HistoryKeeper::SealToStandAlone() {
  is_awaited_ = true;
  return ForDiscard([&]() -> Status {
    const std::shared_ptr<const OverallMarker> marker = gate_.marker();
    const Sealer::Demand demand(sealer_, marker->version());
    // The logs and bases that could replace a lost file are about to go.
    const Status mended = Exhaust({&HistoryKeeper::Mend});
    // Whatever has been sealed is still worth its snapshots.
    const Status sealed = Exhaust({&HistoryKeeper::Seal, &HistoryKeeper::SealMarks});
    const Status floor_sealed = sealer_.horizons().SealFloor();
    TF_TRY(publisher_.Settle());
    const auto steps = {mended, sealed, floor_sealed, ranges_.StandAlone()};
    // A discard goes on after damage, which must therefore hide no other error.
    for (const Status& step : steps) TF_TRY(IsSealedDamage(step) ? Status() : step);
    // What sealing has only put off looks like a lost file to the later steps.
    const Version unsealed = sealed::FirstGap(Current(), gate_.marker()->log_floor()).first;
    const std::optional<Version> unsealable = sealer_.unsealable();
    if (sealed.ok() && unsealed <= marker->version() && unsealed != unsealable) {
      return sealer_.is_behind() ? Error(Code::kDiskFull, "the disk has no room to seal")
                                 : Error(Code::kNotReady, "sealing was interrupted");
    }
    for (const Status& step : steps) TF_TRY(step);
    if (unsealable > marker->floor) {
      return Error(Code::kMismatch, "the stores disagree on version {}", Number(*unsealable));
    }
    TF_TRY(sealer_.horizons().ReadBack(marker->log_floor(), marker->version()));
    if (stores_.damaged() || !site_.lost_files.List().empty()) {
      return Error(Code::kCorrupt, "damage has yet to be mended");
    }
    Stop();
    return {};
  });
}

Status HistoryKeeper::SetAsideBeyondDamage() {
  return ForDiscard([&] { return ranges_.SetAsideBeyondDamage(); });
}

Status HistoryKeeper::AddOlder(OlderBatch batch) {
  const auto add = [&] {
    // More is coming, and waits for each merge.
    workshop_.workers = pace_.Hurry(SealerThreads(site_.options));
    return ranges_.Add(std::move(batch));
  };
  return InTurn(add, batch.given_up);
}

Status HistoryKeeper::AddStart(const ListedFile& snapshot) {
  return InTurn([&] { return ranges_.AddStart(snapshot); });
}

Status HistoryKeeper::AddMarks(const ListedFile& file, const std::function<bool()>& given_up) {
  return InTurn([&] { return ranges_.AddStart(file); }, given_up);
}

Status HistoryKeeper::Join() {
  return InTurn([&] { return ranges_.Join(); });
}

Status HistoryKeeper::Bridge(const Header& last, const Header& anchor, std::span<const Hash> path) {
  return InTurn([&] { return ranges_.Bridge(last, anchor, path); });
}

Status HistoryKeeper::Mend() {
  site_.damage.FindFrames(stores_.ledger(), stores_.stores());
  if (turns_of_mending_ == kMostTurnsOfMending) return {};
  ++turns_of_mending_;
  Status status = MendForATurn();
  --turns_of_mending_;
  return status;
}

// Under load the other steps take long, and a lost folder may have held thousands of files.
Status HistoryKeeper::MendForATurn() {
  for (const Time until = site_.runtime.Now() + kTurnOfMending; site_.runtime.Now() < until;) {
    TF_TRY(publisher_.Settle());
    TF_ASSIGN(const bool has_mended,
              mender_.Mend(memory_bytes_ >> (long_works_ + (sealer_.is_pipelined() ? 1 : 0))));
    if (!has_mended) break;
    has_more_ = true;
    TF_TRY(pace_.Yield());
  }
  return {};
}

Status HistoryKeeper::ShortenLogs() {
  for (const auto step :
       {&HistoryKeeper::Seal, &HistoryKeeper::SealMarks, &HistoryKeeper::RaiseHorizons}) {
    TF_TRY(pace_.Yield());
    TF_TRY(publisher_.Settle());
    TF_TRY((this->*step)());
  }
  return {};
}

// Says whether every step succeeded.
bool HistoryKeeper::MendAndDrop() {
  const auto run = [&](Status (HistoryKeeper::*step)()) {
    return pace_.Yield().ok() && publisher_.Settle().ok() && (this->*step)().ok();
  };
  const auto is_older = [](std::span<const ListedFile> files) {
    return !files.empty() && files.back().range != sealed::kLiveRange;
  };
  const bool has_dropped = run(&HistoryKeeper::Drop);
  const bool has_dropped_ranges =
      std::ranges::any_of(spared_, is_older) || run(&HistoryKeeper::DropRanges);
  return run(&HistoryKeeper::Mend) && has_dropped && has_dropped_ranges;
}

Status HistoryKeeper::BesideSealing(std::uint64_t memory_bytes,
                                    const std::function<Status()>& work) {
  Runtime& runtime = site_.runtime;
  std::mutex mutex;  // Guards the outcome.
  const std::unique_ptr<Condition> ended = runtime.NewCondition();
  std::optional<Status> outcome;
  ++long_works_;
  bytes_to_seal_ -= memory_bytes;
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
  for (Duration pause = sealer_.is_behind() && pace_.IsPressed() ? Duration::zero() : kLookInterval;
       ;) {
    std::unique_lock lock(mutex);
    if (ended->WaitUntil(lock, runtime.Now() + pause, [&] { return outcome.has_value(); })) break;
    lock.unlock();
    if (runtime.Now() >= mend_at) {
      mending_pause =
          MendAndDrop() ? kTurnOfMending : std::min(2 * mending_pause, kLongestRetryPause);
      mend_at = runtime.Now() + mending_pause;
    }
    const bool can_wait = runtime.Now() < long_at && !sealer_.HasMuchToSeal();
    if (pause > Duration::zero() && can_wait) continue;
    if (ShortenLogs().ok()) {
      pause = has_more_.exchange(false) ? Duration::zero() : kLookInterval;
    } else {
      pause = std::clamp(2 * pause, 2 * kLookInterval, kLongestRetryPause);
    }
  }
  thread.reset();
  bytes_to_seal_ += memory_bytes;
  publisher_.SpareDrafts(--long_works_ > 0);
  return *std::move(outcome);
}

Status HistoryKeeper::RunSparing(std::span<const ListedFile> files,
                                 const std::function<Status()>& work) {
  spared_.push_back(files);
  Status status = BesideSealing(bytes_to_seal_ / 2, work);
  spared_.pop_back();
  return status;
}

Status HistoryKeeper::RunBesideSealing(const std::function<Status()>& work) {
  const sealed::Catalog catalog = Current();
  const std::size_t spared_before = spared_.size();
  for (const sealed::FileList::Run& run : catalog.listed().runs())
    spared_.push_back(run.series.files());
  Status status = RunSparing({}, work);
  spared_.resize(spared_before);
  return status;
}

void HistoryKeeper::ChooseWorkers(std::size_t threads) {
  if (long_works_ > 0 && workshop_.workers != nullptr) return;
  pace_.Hurry(threads);
  if (long_works_ == 0) workshop_.workers = pace_.workers();
}

// Each byte that the pipeline has makes its files longer, and so spares merging.
std::uint64_t HistoryKeeper::BytesToMerge() const {
  return memory_bytes_ / (sealer_.is_pipelined() ? 4 : 2);
}

Status HistoryKeeper::Drop() {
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

Status HistoryKeeper::KeepSeams() {
  const Status kept = seams_.Keep(Current());
  // Raising the horizons frees space, so it must not wait for that.
  return kept.code() == Code::kDiskFull ? Status() : kept;
}

Status HistoryKeeper::AddDigests() {
  return InEachPart(gate_, publisher_, [&](const Part& part) -> Status {
    TF_ASSIGN(const bool has_worked, digests_.Step(part));
    if (has_worked) has_more_ = true;
    return {};
  });
}

Status HistoryKeeper::ScrubCatalog() {
  if (site_.options.scrub_bytes_per_second == 0 || site_.runtime.Now() < scrub_at_) return {};
  const std::size_t pauses = 1 + Current().listed().size() / kFilesPerScrubPause;
  scrub_at_ = site_.runtime.Now() + static_cast<std::int64_t>(pauses) * kPauseBetweenScrubs;
  return publisher_.ScrubCatalog();
}

}  // namespace tallyfold
