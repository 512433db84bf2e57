#include "lab/bench/load.h"

#include <algorithm>
#include <mutex>
#include <random>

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
       Runtime& runtime)
      : options_(options),
        traffic_(traffic),
        network_(network),
        replica_(replica),
        runtime_(runtime),
        reads_per_block_(options.reads_per_transaction *
                         static_cast<double>(options.block_transactions)),
        has_room_(runtime.NewCondition()),
        has_reads_(runtime.NewCondition()) {}

  Result<LoadResult> Run() {
    std::vector<std::unique_ptr<Thread>> readers;
    for (std::size_t i = 0; reads_per_block_ > 0 && i < kReadingThreads; ++i) {
      readers.push_back(runtime_.Spawn("bench-read", [this] { Fail(Read()); }));
    }
    const Time start = runtime_.Now();
    OrderBlocks(start);

    std::unique_lock lock(mutex_);
    finished_ = true;
    has_reads_->NotifyAll();
    has_room_->Wait(lock, [this] { return uncommitted_blocks_ == 0; });
    lock.unlock();
    readers.clear();
    TF_TRY(error_);
    result_.elapsed = runtime_.Now() - start;
    return std::move(result_);
  }

 private:
  void OrderBlocks(Time start) {
    WorkerPool generators(runtime_, "bench-make", kGeneratingThreads);
    const Time end = start + options_.duration;
    const bool is_paced = options_.transactions_per_second > 0;
    for (bool is_last = false; !is_last;) {
      const BlockPointer block = traffic_.NextBlock(generators);
      result_.transactions += options_.block_transactions;
      Time due = start;
      if (is_paced) {
        due += FromSeconds(static_cast<double>(result_.transactions) /
                           options_.transactions_per_second);
        runtime_.Sleep(due - runtime_.Now());
      }
      if (!TakeRoom()) return;
      if (!is_paced) due = runtime_.Now();
      is_last = runtime_.Now() >= end;
      replica_.WaitForVersion(
          block->version, kCommitTimeout,
          [this, due](const Result<Version>& reached) { OnCommit(reached, due); });
      network_.Order(block);
    }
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

  void OnCommit(const Result<Version>& reached, Time due) {
    Fail(reached.status());
    const std::lock_guard lock(mutex_);
    result_.latencies.push_back(runtime_.Now() - due);
    --uncommitted_blocks_;
    has_room_->NotifyOne();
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
  Runtime& runtime_;
  const double reads_per_block_;

  std::mutex mutex_;  // Guards all below, but for the count of transactions.
  const std::unique_ptr<Condition> has_room_;
  const std::unique_ptr<Condition> has_reads_;
  std::size_t uncommitted_blocks_ = 0;
  double reads_owed_ = 0;
  bool finished_ = false;
  Status error_;
  LoadResult result_;
};

}  // namespace

Result<LoadResult> RunLoad(const LoadOptions& options, Traffic& traffic, Network& network,
                           Replica& replica, Runtime& runtime) {
  return Load(options, traffic, network, replica, runtime).Run();
}

}  // namespace tallyfold::bench
