#include "lab/bench/load.h"

#include <algorithm>
#include <mutex>
#include <optional>
#include <random>
#include <utility>

#include "base/check.h"
#include "base/seconds.h"

namespace tallyfold::bench {
namespace {

constexpr std::size_t kGeneratingThreads = 4;
constexpr std::size_t kReadingThreads = 8;
constexpr double kReadBatch = 32;
constexpr Duration kCommitTimeout = std::chrono::minutes(10);

class Load {
 public:
  Load(const LoadOptions& options, Traffic& traffic, Network& network, Replica& replica,
       StageClock& clock, Runtime& runtime)
      : options_(options),
        traffic_(traffic),
        network_(network),
        replica_(replica),
        clock_(clock),
        runtime_(runtime),
        reads_per_block_(options.reads_per_transaction *
                         static_cast<double>(options.block_transactions)),
        has_room_(runtime.NewCondition()),
        has_reads_(runtime.NewCondition()),
        has_finished_(runtime.NewCondition()) {}

  Result<LoadResult> Run() {
    std::vector<std::unique_ptr<Thread>> readers;
    for (std::size_t i = 0; reads_per_block_ > 0 && i < kReadingThreads; ++i) {
      readers.push_back(runtime_.Spawn("bench-read", [this] { Fail(Read()); }));
    }
    const Time start = runtime_.Now();
    std::unique_ptr<Thread> reporter;
    if (options_.interval > Duration::zero()) {
      reporter = runtime_.Spawn("bench-report", [this, start] { Report(start); });
    }
    OrderBlocks(start);

    std::unique_lock lock(mutex_);
    finished_ = true;
    has_finished_->NotifyAll();
    has_reads_->NotifyAll();
    has_room_->Wait(lock, [this] { return uncommitted_blocks_ == 0; });
    lock.unlock();
    readers.clear();
    reporter.reset();
    TF_TRY(error_);
    result_.elapsed = runtime_.Now() - start;
    return std::move(result_);
  }

 private:
  // The next block is made while one is packed and delivered, or this thread would set the pace.
  void OrderBlocks(Time start) {
    WorkerPool generators(runtime_, "bench-make", kGeneratingThreads);
    WorkerPool stages(runtime_, "bench-order", 2);
    const Time end = start + options_.duration;
    BlockPointer next = traffic_.NextBlock(generators);
    for (bool ok = true; ok && next != nullptr;) {
      BlockPointer block = std::exchange(next, nullptr);
      result_.transactions += options_.block_transactions;
      std::optional<Time> due;
      if (options_.transactions_per_second > 0) {
        due = start + FromSeconds(static_cast<double>(result_.transactions) /
                                  options_.transactions_per_second);
      }
      const bool is_last = std::max(runtime_.Now(), due.value_or(start)) >= end;
      stages.ForEach(is_last ? 1 : 2, [&](std::size_t stage) {
        if (stage == 0) {
          ok = OrderBlock(std::move(block), start, due);
        } else {
          next = traffic_.NextBlock(generators);
        }
      });
    }
  }

  // Without a time, it is due once there is room. Returns false once the run has failed.
  bool OrderBlock(BlockPointer block, Time start, std::optional<Time> due) {
    Network::Prepared prepared = network_.Prepare(block);
    block.reset();
    if (due) runtime_.Sleep(*due - runtime_.Now());
    if (!TakeRoom()) return false;
    const Version version = prepared.head.version;
    clock_.Begin(version, due.value_or(runtime_.Now()));
    replica_.WaitForVersion(version, kCommitTimeout, [=, this](const Result<Version>& reached) {
      OnCommit(reached, clock_.End(version, start, runtime_.Now()));
    });
    network_.Order(std::move(prepared));
    return true;
  }

  // Returns false once the run has failed.
  bool TakeRoom() {
    const double most_owed = std::max(2 * reads_per_block_, kReadBatch * kReadingThreads);
    std::unique_lock lock(mutex_);
    has_room_->Wait(lock, [&] {
      return !error_.ok() ||
             (uncommitted_blocks_ < options_.window_blocks && reads_owed_ <= most_owed);
    });
    if (!error_.ok()) return false;
    ++uncommitted_blocks_;
    reads_owed_ += reads_per_block_;
    has_reads_->NotifyAll();
    return true;
  }

  void OnCommit(const Result<Version>& reached, const BlockTimes& times) {
    Fail(reached.status());
    const std::lock_guard lock(mutex_);
    result_.blocks.push_back(times);
    --uncommitted_blocks_;
    has_room_->NotifyOne();
  }

  void Report(Time start) {
    std::ptrdiff_t reported = 0;
    for (Time due = start + options_.interval;; due += options_.interval) {
      std::unique_lock lock(mutex_);
      const bool is_over = has_finished_->WaitUntil(lock, due, [this] { return finished_; });
      if (is_over && (!error_.ok() || due > start + options_.duration)) return;
      std::deque<BlockTimes> fresh(result_.blocks.begin() + reported, result_.blocks.end());
      lock.unlock();
      reported += std::ssize(fresh);
      options_.report(runtime_.Now() - start, std::move(fresh));
    }
  }

  Status Read() {
    std::mt19937_64 random(runtime_.Random());
    while (const std::size_t count = TakeReads()) {
      std::vector<std::string> keys(count);
      for (std::string& key : keys) key = traffic_.PickKey(random);
      TF_ASSIGN(const CertifiedSnapshot newest, replica_.ReadCertified());
      TF_TRY(ReadProved(*newest.snapshot, keys).status());
    }
    return {};
  }

  // Returns zero when no more are to come.
  std::size_t TakeReads() {
    std::unique_lock lock(mutex_);
    has_reads_->Wait(lock, [this] { return finished_ || reads_owed_ >= 1; });
    const auto count = static_cast<std::size_t>(std::min(reads_owed_, kReadBatch));
    reads_owed_ -= static_cast<double>(count);
    result_.proof_reads += count;
    has_room_->NotifyOne();
    return count;
  }

  void Fail(const Status& status) {
    if (status.ok()) return;
    const std::lock_guard lock(mutex_);
    if (error_.ok()) error_ = status;
    has_room_->NotifyOne();
  }

  const LoadOptions& options_;
  Traffic& traffic_;
  Network& network_;
  Replica& replica_;
  StageClock& clock_;
  Runtime& runtime_;
  const double reads_per_block_;

  std::mutex mutex_;  // Guards all below, but for the count of transactions.
  const std::unique_ptr<Condition> has_room_;
  const std::unique_ptr<Condition> has_reads_;
  const std::unique_ptr<Condition> has_finished_;
  std::size_t uncommitted_blocks_ = 0;
  double reads_owed_ = 0;
  bool finished_ = false;
  Status error_;
  LoadResult result_;
};

}  // namespace

Result<LoadResult> RunLoad(const LoadOptions& options, Traffic& traffic, Network& network,
                           Replica& replica, StageClock& clock, Runtime& runtime) {
  return Load(options, traffic, network, replica, clock, runtime).Run();
}

}  // namespace tallyfold::bench
