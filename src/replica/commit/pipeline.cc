#include "replica/commit/pipeline.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/io_purpose.h"
#include "base/worker_pool.h"
#include "settlement/block_limit.h"

namespace tallyfold {
namespace {

// A run takes no more blocks once it has this much, which is about 10,000 transfers.
constexpr std::size_t kRunBytes = 384 << 10;

// While some blocks are being planned, or their pages hashed, others keep the disk busy.
std::size_t PrefetchThreads(Engine& engine) { return engine.workers().width() >= 8 ? 4 : 2; }

// Prefetched keys are pinned in memory, so the prefetch stays only a few blocks ahead of execution.
// Small blocks may go further, since it takes many of them to fill the disk's queue.
std::uint64_t PrefetchDepth(Engine& engine, const Block& next) {
  constexpr std::uint64_t kTransactionsAhead = 4000;
  constexpr std::uint64_t kMostBlocksAhead = 32;
  return std::clamp<std::uint64_t>(kTransactionsAhead / (next.transactions.size() + 1),
                                   PrefetchThreads(engine) * 3 / 2, kMostBlocksAhead);
}

Version CommittedVersion(const Engine& engine) {
  const std::optional<Committed> committed = engine.committed();
  TF_CHECK(committed.has_value());
  return committed->header.version;
}

}  // namespace

Pipeline::Pipeline(Engine& engine, Runtime& runtime, Listener listener)
    : engine_(engine),
      runtime_(runtime),
      listener_(std::move(listener)),
      can_prefetch_(runtime.NewCondition()),
      can_execute_(runtime.NewCondition()),
      can_prepare_(runtime.NewCondition()),
      can_sync_(runtime.NewCondition()),
      can_commit_(runtime.NewCondition()),
      pushed_(CommittedVersion(engine)),
      executed_(pushed_),
      prepared_(pushed_),
      synced_(pushed_),
      marked_(pushed_) {
  for (std::size_t i = 0; i < PrefetchThreads(engine); ++i)
    Start("prefetch", &Pipeline::PrefetchLoop);
  Start("execute", &Pipeline::ExecuteLoop);
  Start("prepare", &Pipeline::PrepareLoop);
  Start("prepare", &Pipeline::PrepareLoop);
  Start("await-sync", &Pipeline::SyncLoop);
  Start("marker", &Pipeline::CommitLoop);
}

Pipeline::~Pipeline() {
  Stop();
  threads_.clear();
}

void Pipeline::Push(BlockPointer block) {
  const std::lock_guard lock(mutex_);
  TF_CHECK(block->version == Next(pushed_));
  pushed_ = block->version;
  if (IsLoneChange(block->transactions)) last_change_ = pushed_;
  ordered_.push_back(std::move(block));
  can_prefetch_->NotifyOne();
}

void Pipeline::Commit(Committed certified) {
  const Version version = certified.header.version;
  EndStage(BlockStage::kCertificate, version);
  const std::lock_guard lock(mutex_);
  if (version <= marked_) return;
  certified_.insert_or_assign(version, std::move(certified));
  can_commit_->NotifyOne();
}

Status Pipeline::PrefetchLoop() {
  while (true) {
    std::unique_lock lock(mutex_);
    can_prefetch_->Wait(lock, [this] {
      return stopped_ || (!ordered_.empty() && !borrowing_ &&
                          Number(ordered_.front()->version) <=
                              Number(executed_) + PrefetchDepth(engine_, *ordered_.front()));
    });
    if (stopped_) return {};
    const BlockPointer block = std::move(ordered_.front());
    ordered_.pop_front();
    if (MayNeedRoom(*block)) TF_TRY(Borrow(*block, lock));
    Prefetched prefetched{.reads = {.version = prepared_}};
    const bool follows_a_change = prepared_ < last_change_;
    lock.unlock();

    EndStage(BlockStage::kQueue, block->version);
    TF_TRY(MakeRoomFor(engine_, *block));
    TF_ASSIGN(prefetched.plan, PlanBlock(block, engine_, follows_a_change));
    TF_ASSIGN(prefetched.pin, engine_.Prefetch(prefetched.plan.key_hashes));
    TF_ASSIGN(prefetched.reads.values, engine_.ReadTip(prefetched.plan.read_hashes));
    EndStage(BlockStage::kRead, block->version);

    lock.lock();
    prefetched_.emplace(block->version, std::move(prefetched));
    can_execute_->NotifyOne();
  }
}

Status Pipeline::Borrow(const Block& block, std::unique_lock<std::mutex>& lock) {
  borrowing_ = true;
  lock.unlock();
  const auto stopped = [this] {
    const std::lock_guard relock(mutex_);
    return stopped_;
  };
  Result<std::unique_ptr<Pin>> loan = engine_.Borrow(
      {.bytes = CostOf(block.transactions).memory_bytes, .to_commit = true, .given_up = stopped});
  lock.lock();
  borrowing_ = false;
  if (!ordered_.empty()) can_prefetch_->NotifyAll();
  TF_TRY(loan.status());
  if (!stopped_ && *loan != nullptr) loans_[block.version].pin = *std::move(loan);
  return {};
}

Status Pipeline::ExecuteLoop() {
  std::optional<Executor> executor;
  while (true) {
    std::unique_lock lock(mutex_);
    can_execute_->Wait(lock, [this] {
      return stopped_ || (next_run_bytes_ < kRunBytes && prefetched_.contains(Next(executed_)));
    });
    if (stopped_) return {};
    Prefetched next = std::move(prefetched_.extract(Next(executed_)).mapped());
    lock.unlock();

    if (!executor) {
      TF_ASSIGN(Executor first, Executor::After(engine_));
      executor.emplace(std::move(first));
    }
    TF_ASSIGN(auto pending, executor->Execute(next.plan, std::move(next.reads)));

    const std::lock_guard relock(mutex_);
    executed_ = Next(executed_);
    next_run_bytes_ += pending->block->transactions.bytes().size();
    next_run_.push_back({std::move(pending), std::move(next)});
    if (!starting_) can_prepare_->NotifyOne();
    if (!ordered_.empty()) can_prefetch_->NotifyOne();
  }
}

Status Pipeline::PrepareLoop() {
  while (true) {
    std::unique_lock lock(mutex_);
    can_prepare_->Wait(lock, [this] { return stopped_ || (!starting_ && !next_run_.empty()); });
    if (stopped_) return {};
    const std::vector<Executed> run = std::exchange(next_run_, {});
    const Version first = run.front().pending->block->version;
    starting_ = first;
    if (std::exchange(next_run_bytes_, 0) >= kRunBytes) can_execute_->NotifyOne();
    lock.unlock();

    std::vector<const PendingBlock*> pending;
    pending.reserve(run.size());
    for (const Executed& executed : run) pending.push_back(executed.pending.get());
    TF_ASSIGN(std::vector<AppliedBlock> applied,
              PrepareBlocks(engine_, pending, [this, first] { MakeRoom(first); }));
    MakeRoom(first);
    for (const AppliedBlock& one : applied) EndStage(BlockStage::kExecute, one.header.version);

    const std::lock_guard relock(mutex_);
    prepared_ = std::max(prepared_, applied.back().header.version);
    for (AppliedBlock& one : applied) unsynced_[one.header.version] = std::move(one);
    can_sync_->NotifyOne();
  }
}

void Pipeline::MakeRoom(Version first) {
  const std::lock_guard lock(mutex_);
  if (starting_ != first) return;
  starting_.reset();
  if (!next_run_.empty()) can_prepare_->NotifyOne();
}

Status Pipeline::SyncLoop() {
  while (true) {
    std::unique_lock lock(mutex_);
    can_sync_->Wait(lock, [this] { return stopped_ || unsynced_.contains(Next(synced_)); });
    if (stopped_) return {};
    AppliedBlock applied = std::move(unsynced_.extract(Next(synced_)).mapped());
    lock.unlock();

    const Version version = applied.header.version;
    TF_TRY(engine_.WaitSynced(version).status());
    EndStage(BlockStage::kSync, version);
    listener_.on_synced(std::move(applied));

    lock.lock();
    synced_ = version;
    const auto loan = loans_.find(version);
    if (loan != loans_.end()) loan->second.until = runtime_.Now() + kLongestWaitForVotes;
    if (!certified_.empty() || loan != loans_.end()) can_commit_->NotifyOne();
  }
}

Status Pipeline::CommitLoop() {
  while (true) {
    std::unique_lock lock(mutex_);
    const auto is_ready = [this] {
      return stopped_ || (!certified_.empty() && certified_.begin()->first <= synced_);
    };
    const auto has_synced_loan = [this] { return !loans_.empty() && loans_.begin()->second.until; };
    can_commit_->Wait(lock, [&] { return is_ready() || has_synced_loan(); });
    if (!is_ready()) {
      can_commit_->WaitUntil(lock, Time(*loans_.begin()->second.until), is_ready);
      if (!is_ready()) loans_.erase(loans_.begin());
      continue;
    }
    if (stopped_) return {};
    // Each header binds its parent, so confirming the highest confirms those below it.
    const auto ready_end = certified_.upper_bound(synced_);
    const Committed highest = std::move(std::prev(ready_end)->second);
    certified_.erase(certified_.begin(), ready_end);
    marked_ = highest.header.version;
    lock.unlock();

    TF_TRY(engine_.Commit(highest.header, highest.certificate));
    listener_.on_committed(highest);

    lock.lock();
    loans_.erase(loans_.begin(), loans_.upper_bound(highest.header.version));
  }
}

void Pipeline::EndStage(BlockStage stage, Version version) const {
  if (listener_.on_stage) listener_.on_stage(stage, version);
}

void Pipeline::Start(std::string_view name, Status (Pipeline::*loop)()) {
  threads_.push_back(runtime_.Spawn(name, [this, loop] {
    const IoPurposeScope purpose(IoPurpose::kCommitRead);
    const Status status = (this->*loop)();
    if (!status.ok() && Stop()) listener_.on_failed(status);
  }));
}

bool Pipeline::Stop() {
  const std::lock_guard lock(mutex_);
  for (const auto* condition :
       {&can_prefetch_, &can_execute_, &can_prepare_, &can_sync_, &can_commit_}) {
    (*condition)->NotifyAll();
  }
  // Whoever destroys the pipeline may first wait for work that needs this memory.
  loans_.clear();
  return !std::exchange(stopped_, true);
}

}  // namespace tallyfold
