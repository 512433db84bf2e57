#include "engine/sealing/range_pipeline.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/shortage.h"

namespace tallyfold {
namespace {

// Small versions gather for this long. The stores keep several times as many in memory.
constexpr Duration kGatherTime = std::chrono::milliseconds(10);
constexpr Duration kLongestPause = std::chrono::seconds(1);
// One thread costs commits the least, and can finish a range that took this long to fill.
constexpr Duration kSlowFill = std::chrono::seconds(5);
constexpr Duration kLookInterval = std::chrono::milliseconds(100);
constexpr std::size_t kMostFillers = 4;
constexpr std::uint64_t kMemoryPerVersionByte = 4;
// For two ranges that are under way, and those that wait to be published.
constexpr std::uint64_t kRoomPerMemoryByte = 8;

}  // namespace

RangePipeline::RangePipeline(StoreSet& stores, Gate& gate, const SealingRoom& room, Host host,
                             Version first, std::size_t threads)
    : site_(stores.site()),
      stores_(stores),
      gate_(gate),
      room_(room),
      host_(std::move(host)),
      first_(first),
      interval_(SealingInterval(site_.options)),
      pace_(site_, gate, [] { return Duration(); }),
      fillers_(site_.runtime, "sealer", std::min(threads, kMostFillers)),
      finishers_(site_.runtime, "sealer", threads),
      changed_(site_.runtime.NewCondition()) {
  pace_.PressUntil(Time::max());
  io_backlog_.Set(1, 0, 1);
  const Status started = UnlessRefusedAThread([&] {
    finishing_ = site_.runtime.Spawn("sealer", [this] { FinishRanges(); });
    filling_ = site_.runtime.Spawn("sealer", [this] { FillRanges(); });
  });
  if (started.ok()) return;
  const std::lock_guard lock(mutex_);
  End(started);
}

RangePipeline::~RangePipeline() {
  pace_.Stop();
  {
    const std::lock_guard lock(mutex_);
    End({});
  }
  filling_.reset();
  finishing_.reset();
}

bool RangePipeline::HasRoom(std::uint64_t room_bytes, std::uint64_t memory_bytes) {
  return room_bytes >= kRoomPerMemoryByte * std::max(memory_bytes, kLeastRoomBytes);
}

RangePipeline::Output RangePipeline::Take() {
  const std::lock_guard lock(mutex_);
  return {std::exchange(output_.ranges, {}), output_.has_ended};
}

void RangePipeline::Drain(const std::function<bool()>& given_up) {
  for (bool has_ended = false; !has_ended && !given_up();) {
    std::unique_lock lock(mutex_);
    is_ending_ = true;
    changed_->NotifyAll();
    has_ended = changed_->WaitUntil(lock, site_.runtime.Now() + kLookInterval,
                                    [this] { return output_.has_ended; });
  }
}

void RangePipeline::End(Status obstacle) {
  if (!obstacle.ok()) output_.ranges.push_back({{.obstacle = std::move(obstacle)}});
  is_ending_ = output_.has_ended = true;
  changed_->NotifyAll();
}

void RangePipeline::FillRanges() {
  const IoPurposeScope purpose(IoPurpose::kSealing, &io_backlog_);
  RangeDraft::Plan plan{.first = first_, .may_borrow = false, .takes_marks = true};
  for (bool goes_on = true; goes_on;) {
    plan.memory_bytes = host_.memory_bytes();
    plan.largest_version_bytes = plan.memory_bytes / kMemoryPerVersionByte;
    Filled filled{.drafts = std::make_unique<DraftDisk>(paced_disk_, site_.lost_files)};
    sealed::Workshop workshop = stores_.sealed().WorkshopOn(*filled.drafts);
    workshop.workers = &fillers_;
    filled.draft = std::make_unique<RangeDraft>(gate_, std::move(workshop), pace_, plan);
    RangeDraft& draft = *filled.draft;

    const Time began = site_.runtime.Now();
    const Result<bool> has_more = Fill(draft);
    filled.error = has_more.status();
    filled.is_hurried = site_.runtime.Now() - began < kSlowFill && !AreCommitsUrgent(site_.options);
    goes_on = has_more.ok() && *has_more && draft.obstacle().ok();
    plan.first = draft.next();
    plan.roots_before = draft.end_roots();
    plan.depths_before = draft.depths();

    std::unique_lock lock(mutex_);
    changed_->Wait(lock, [this] { return !is_finishing_ || output_.has_ended; });
    if (output_.has_ended) return;
    is_finishing_ = true;
    finishing_bytes_ = draft.table_bytes() + draft.marks_bytes();
    goes_on = goes_on && !is_ending_;
    filled.is_last = !goes_on;
    filled_ = std::move(filled);
    changed_->NotifyAll();
  }
}

Result<bool> RangePipeline::Fill(RangeDraft& draft) {
  TF_ASSIGN(const std::uint64_t room_bytes, room_.ToSeal());
  if (!HasRoom(room_bytes, host_.memory_bytes()))
    return Error(Code::kOverloaded, "the disk has little room");
  Runtime& runtime = site_.runtime;
  const Time due = runtime.Now() + interval_;
  bool is_full = false;
  TF_TRY(draft.Fill([&](const RangeDraft::Progress& progress) -> CommitPoint {
    host_.on_progress(progress.unadded);
    // The last quarter is for reading ahead, and for the workers.
    const std::uint64_t memory_bytes = host_.memory_bytes();
    is_full = progress.held_bytes >= memory_bytes / 2;
    if (is_full || AreCommitsUrgent(site_.options)) return std::nullopt;
    std::unique_lock lock(mutex_);
    changed_->Wait(lock, [&] {
      return is_ending_ || progress.held_bytes + finishing_bytes_ < memory_bytes / 4 * 3;
    });
    for (const Time paused_at = runtime.Now(); !is_ending_;) {
      const Version committed = gate_.marker()->version();
      if (committed >= progress.unread || progress.unadded < progress.unread) return committed;
      const Time now = runtime.Now();
      if (now >= std::min(due, paused_at + kLongestPause)) break;
      changed_->WaitUntil(lock, now + kGatherTime, [this] { return is_ending_; });
    }
    return std::nullopt;
  }));
  host_.on_progress(draft.next());
  return is_full;
}

void RangePipeline::FinishRanges() {
  const IoPurposeScope purpose(IoPurpose::kSealing, &io_backlog_);
  for (std::unique_lock lock(mutex_);;) {
    changed_->Wait(lock, [this] { return filled_ || output_.has_ended; });
    if (output_.has_ended) return;
    Filled filled = *std::exchange(filled_, std::nullopt);
    lock.unlock();
    const auto on_marks = [this, freed_bytes = filled.draft->marks_bytes()] {
      const std::lock_guard marks_lock(mutex_);
      finishing_bytes_ -= freed_bytes;
      changed_->NotifyAll();
    };
    Result<SealedRange> range =
        filled.error.ok()
            ? filled.draft->Finish(filled.is_hurried ? &finishers_ : nullptr, on_marks)
            : filled.error;
    filled.draft.reset();
    lock.lock();
    is_finishing_ = false;
    finishing_bytes_ = 0;
    changed_->NotifyAll();
    if (!range.ok()) return End(range.status());
    output_.ranges.push_back({*std::move(range), std::move(filled.drafts)});
    if (filled.is_last) return End({});
  }
}

}  // namespace tallyfold
