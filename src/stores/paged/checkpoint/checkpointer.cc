#include "stores/paged/checkpoint/checkpointer.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/check.h"
#include "base/io_purpose.h"
#include "base/shortage.h"

namespace tallyfold::paged {
namespace {

// Backlogs, where 1 is a shard's share of what recovery may face.
constexpr double kMeanToStart = 0.75;
constexpr double kOneToStart = 2;
constexpr double kMeanToHold = 1.5;
constexpr double kOneToHold = 4;

constexpr std::size_t kWorkersPerThread = 2;
constexpr std::size_t kMostThreads = 8;
constexpr Duration kRequestPatience = std::chrono::seconds(1);

}  // namespace

Checkpointer::Checkpointer(const StateOptions& options, Shards shards, Version committed)
    : runtime_(*options.runtime),
      shards_(shards),
      thread_count_(
          std::clamp<std::size_t>(options.workers->width() / kWorkersPerThread, 1, kMostThreads)),
      work_offered_(runtime_.NewCondition()),
      version_committed_(runtime_.NewCondition()),
      progressed_(runtime_.NewCondition()),
      committed_(committed) {
  Status started = SpawnUpTo(runtime_, "checkpoint", thread_count_, threads_, [this] { Work(); });
  const std::lock_guard lock(mutex_);
  if (error_.ok()) error_ = std::move(started);
}

void Checkpointer::Interrupt() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  work_offered_->NotifyAll();
  version_committed_->NotifyAll();
  progressed_->NotifyAll();
}

Status Checkpointer::Stop() {
  Interrupt();
  threads_.clear();
  const std::lock_guard lock(mutex_);
  return error_;
}

void Checkpointer::OnApplied() {
  const std::lock_guard lock(mutex_);
  for (std::size_t i = 0; i < kShardCount; ++i) Assess(i);
  // Checkpoints get all that they can well before a commit has to wait for one.
  io_backlog_.Set(Overrun(), 0, 0.5);
  if (HasWork()) work_offered_->NotifyOne();
}

void Checkpointer::Assess(std::size_t shard) {
  const Shard::Pressure pressure = shards_[shard]->pressure();
  standings_[shard].backlog = pressure.backlog;
  standings_[shard].crowded = pressure.crowded;
}

void Checkpointer::OnCommitted(Version version) {
  const std::lock_guard lock(mutex_);
  committed_ = std::max(committed_, version);
  if (!awaited_.empty()) version_committed_->NotifyAll();
}

std::optional<std::size_t> Checkpointer::Choose() const {
  std::optional<std::size_t> furthest;
  double total = 0;
  for (std::size_t i = 0; i < kShardCount; ++i) {
    if (standings_[i].busy) continue;
    if (standings_[i].requested) return i;
    total += standings_[i].backlog;
    if (!furthest || standings_[i].backlog > standings_[*furthest].backlog) furthest = i;
  }
  const bool due = furthest && (total >= kMeanToStart * kShardCount ||
                                standings_[*furthest].backlog >= kOneToStart);
  return due ? furthest : std::nullopt;
}

std::optional<std::size_t> Checkpointer::ChooseCrowded() const {
  for (std::size_t i = 0; i < kShardCount; ++i) {
    const std::size_t shard = (last_chosen_ + 1 + i) % kShardCount;
    if (standings_[shard].crowded && !standings_[shard].busy) return shard;
  }
  return std::nullopt;
}

double Checkpointer::Overrun() const {
  double total = 0;
  double most = 0;
  for (const Standing& standing : standings_) {
    total += standing.backlog;
    most = std::max(most, standing.backlog);
  }
  return std::max((total / kShardCount - kMeanToStart) / (kMeanToHold - kMeanToStart),
                  (most - kOneToStart) / (kOneToHold - kOneToStart));
}

bool Checkpointer::MustWait() const {
  if (Overrun() < 1) return false;
  const std::size_t stuck_threads =
      std::ranges::count_if(awaited_, [&](Version version) { return version > committed_; });
  return busy_threads_ > stuck_threads || (busy_threads_ < thread_count_ && Choose());
}

Status Checkpointer::WaitForRoom() {
  std::unique_lock lock(mutex_);
  std::optional<IoBacklog::Awaited> awaited;
  if (MustWait()) awaited.emplace(io_backlog_);
  progressed_->Wait(lock, [this] { return !error_.ok() || !MustWait(); });
  return error_;
}

Status Checkpointer::Request(std::size_t shard, Version version) {
  const Time deadline = runtime_.Now() + kRequestPatience;
  const auto done = [&] {
    return stopping_ || !error_.ok() || shards_[shard]->checkpoints().durable().version >= version;
  };
  std::unique_lock lock(mutex_);
  if (done()) return error_;
  standings_[shard].requested = true;
  work_offered_->NotifyOne();
  progressed_->WaitUntil(lock, deadline, done);
  return error_;
}

void Checkpointer::RequestAnother(std::size_t shard) {
  const std::lock_guard lock(mutex_);
  standings_[shard].requested = true;
  work_offered_->NotifyOne();
}

Result<bool> Checkpointer::AwaitAnother(std::size_t shard) {
  Standing& standing = standings_[shard];
  std::unique_lock lock(mutex_);
  const auto done = [&, earlier = standing.begun_checkpoints] {
    return stopping_ || !error_.ok() || standing.ended_checkpoints > earlier;
  };
  standing.requested = true;
  work_offered_->NotifyOne();
  for (Version seen = committed_;
       !progressed_->WaitUntil(lock, runtime_.Now() + kRequestPatience, done); seen = committed_) {
    if (!awaited_.empty() && committed_ == seen) return false;
  }
  TF_TRY(error_);
  return !stopping_;
}

Status Checkpointer::WriteDirty(std::size_t shard) {
  Standing& standing = standings_[shard];
  const IoBacklog::Awaited awaited(io_backlog_);
  std::unique_lock lock(mutex_);
  progressed_->Wait(lock, [&] { return !standing.busy || standing.awaits_commit; });
  if (standing.busy || !error_.ok()) return error_;
  standing.busy = true;
  lock.unlock();
  const Status outcome = shards_[shard]->checkpoints().WriteAllEarly();
  lock.lock();
  if (error_.ok()) error_ = shards_[shard]->Blame(outcome).During("checkpointing");
  standing.busy = false;
  if (HasWork()) work_offered_->NotifyOne();
  progressed_->NotifyAll();
  return error_;
}

void Checkpointer::Work() {
  const IoPurposeScope purpose(IoPurpose::kCheckpoint, &io_backlog_);
  std::unique_lock lock(mutex_);
  while (true) {
    work_offered_->Wait(lock, [this] { return stopping_ || (error_.ok() && HasWork()); });
    if (stopping_) return;
    const std::optional<std::size_t> due = Choose();
    const std::size_t index = last_chosen_ = due ? *due : *ChooseCrowded();
    standings_[index].busy = true;
    standings_[index].requested = false;
    if (due) ++standings_[index].begun_checkpoints;
    ++busy_threads_;
    if (HasWork()) work_offered_->NotifyOne();
    lock.unlock();
    Shard& shard = *shards_[index];
    const Status outcome = due ? Checkpoint(index) : shard.checkpoints().WriteEarly();
    lock.lock();
    if (error_.ok()) error_ = shard.Blame(outcome).During("checkpointing");
    standings_[index].busy = false;
    if (due) ++standings_[index].ended_checkpoints;
    Assess(index);
    --busy_threads_;
    progressed_->NotifyAll();
  }
}

Status Checkpointer::Checkpoint(std::size_t index) {
  Shard& shard = *shards_[index];
  TF_ASSIGN(const Checkpoints::Draft draft, shard.checkpoints().Write(stopping_));
  const Version version = draft.capture.tip.version;
  std::unique_lock lock(mutex_);
  awaited_.push_back(version);
  standings_[index].awaits_commit = true;
  progressed_->NotifyAll();
  version_committed_->Wait(lock, [&] { return stopping_ || committed_ >= version; });
  standings_[index].awaits_commit = false;
  awaited_.erase(std::ranges::find(awaited_, version));
  lock.unlock();
  if (!stopping_) return shard.checkpoints().Publish(draft);
  shard.tree().Abandon(draft.capture);
  return {};
}

}  // namespace tallyfold::paged
