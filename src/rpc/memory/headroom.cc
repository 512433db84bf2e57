#include "rpc/memory/headroom.h"

#include <algorithm>
#include <utility>

#include "base/allocator.h"
#include "base/text.h"
#include "settlement/block_limit.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr auto kLookInterval = 50ms;
// Large work tends to come in runs, and a message takes a while to arrive.
constexpr auto kAlertTime = 5s;
// As long as a read waits. Only a stream that has begun waits longer.
constexpr auto kPassingTime = 5s;
// A message is held as it came, decoded, and once more to be passed on.
constexpr std::uint64_t kCopiesOfAMessage = 3;

Budget::Options BudgetOf(std::uint64_t memory_bytes, std::uint64_t small_bytes) {
  const BlockLimit limit(memory_bytes);
  const std::uint64_t bytes = limit.cost_bytes() - limit.most_bytes();
  return {.refusal = fmt::format("the {} of memory for large work is in use", FormatSize(bytes)),
          .limit = bytes,
          .exempt = std::min(small_bytes, bytes / 2),
          .overdraft = limit.most_bytes(),
          .pass_the_stuck_for = kPassingTime};
}

}  // namespace

// A block empties the cache itself if it must, and would be slow if that happened again under it.
class Headroom::BlockLoan final : public Pin {
 public:
  explicit BlockLoan(Headroom& headroom) : headroom_(headroom), share_(headroom.budget_) {
    const std::lock_guard lock(headroom_.mutex_);
    ++headroom_.blocks_;
  }
  ~BlockLoan() override {
    const std::lock_guard lock(headroom_.mutex_);
    --headroom_.blocks_;
  }

  Budget::Share& share() { return share_; }

 private:
  Headroom& headroom_;
  Budget::Share share_;
};

struct Headroom::ReadLoan final : Pin {
  explicit ReadLoan(Headroom& headroom) : loan(headroom) {}

  Loan loan;
  std::shared_ptr<void> reading;
};

Status Headroom::Loan::GrowTo(std::uint64_t bytes) {
  const std::uint64_t before = share_.held();
  TF_TRY(share_.GrowTo(bytes));
  if (share_.held() == before) return {};
  headroom_.Alert(0);
  headroom_.MakeRoomFor(bytes);
  return {};
}

Status Headroom::Loan::Await(std::uint64_t bytes, const std::function<bool()>& patient,
                             Budget::Rank rank) {
  TF_TRY(share_.Await(bytes, patient, rank));
  if (share_.held() == 0) return {};
  headroom_.Alert(0);
  headroom_.MakeRoomFor(bytes);
  return {};
}

Headroom::Headroom(std::uint64_t memory_bytes, Runtime& runtime)
    : memory_bytes_(memory_bytes),
      small_bytes_(memory_bytes / 32),
      budget_(BudgetOf(memory_bytes, small_bytes_)),
      links_(BlockLimit(memory_bytes).cost_bytes()),
      cache_lender_(memory_bytes, runtime),
      keeper_(runtime.Spawn("headroom", [this] { Keep(); })) {}

void Headroom::SetCache(std::function<void()> empty_cache) {
  const std::lock_guard lock(cache_mutex_);
  empty_cache_ = std::move(empty_cache);
}

void Headroom::Stop() {
  SetCache(nullptr);
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_all();
  keeper_.reset();
}

Result<std::unique_ptr<Pin>> Headroom::Lend(const MemoryNeed& need) {
  const auto wanted = [&] { return !need.given_up || !need.given_up(); };
  const auto given_up = [] { return Error(Code::kCancelled, "gave up waiting for memory"); };
  if (!need.to_commit) {
    const auto running = [this] {
      const std::lock_guard lock(mutex_);
      return !stopping_;
    };
    auto read = std::make_unique<ReadLoan>(*this);
    const auto patient = [&] { return wanted() && running(); };
    if (!read->loan.Await(need.bytes, patient, Budget::Rank::kUrgent).ok()) return given_up();
    if (read->loan.share().held() > 0) {
      read->reading = need.to_send ? links_.AwaitRoomToSend(need.bytes, patient)
                                   : links_.AwaitRoomToRead(need.bytes, patient);
      if (!read->reading) return Error(Code::kOverloaded, "slow links hold the memory");
    }
    if (!wanted()) return given_up();
    return std::unique_ptr<Pin>(std::move(read));
  }
  // The engine leaves room for ordinary blocks, so they never wait for a reader.
  if (need.bytes <= budget_.limit() / 4) {
    if (need.bytes > small_bytes_ && !HasRoomFor(need.bytes)) cache_lender_.Recall();
    return std::unique_ptr<Pin>();
  }
  auto loan = std::make_unique<BlockLoan>(*this);
  if (!loan->share().Await(need.bytes, wanted, Budget::Rank::kFirst).ok()) return given_up();
  links_.AwaitRoomToCommit(need.bytes, wanted);
  Alert(0);
  MakeRoomFor(need.bytes);
  return std::unique_ptr<Pin>(std::move(loan));
}

void Headroom::Expect(std::uint64_t bytes) {
  if (kCopiesOfAMessage * bytes > small_bytes_) Alert(kCopiesOfAMessage * bytes);
}

void Headroom::Alert(std::uint64_t expected_bytes) {
  const std::lock_guard lock(mutex_);
  alert_until_ = Budget::Clock::now() + kAlertTime;
  expected_bytes_ = std::max(expected_bytes_, expected_bytes);
  if (!std::exchange(alert_, true) || expected_bytes > 0) wake_.notify_all();
}

void Headroom::Keep() {
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    alert_ = Budget::Clock::now() < alert_until_ || budget_.held() > 0;
    if (!alert_) {
      wake_.wait(lock, [this] { return alert_ || stopping_; });
      continue;
    }
    const std::uint64_t expected_bytes = std::exchange(expected_bytes_, 0);
    const bool may_empty = blocks_ == 0;
    lock.unlock();
    if (ResidentBytes() > memory_bytes_ / 2) PurgeFreedPages();
    if (may_empty) MakeRoomFor(expected_bytes);
    lock.lock();
    wake_.wait_for(lock, kLookInterval, [this] { return expected_bytes_ > 0 || stopping_; });
  }
}

// The rest is for the small work that goes on meanwhile.
bool Headroom::HasRoomFor(std::uint64_t bytes) const {
  return ResidentBytes() + bytes <= memory_bytes_ - memory_bytes_ / 6;
}

void Headroom::MakeRoomFor(std::uint64_t bytes) {
  if (HasRoomFor(bytes)) return;
  cache_lender_.Recall();
  const std::lock_guard lock(cache_mutex_);
  PurgeFreedPages();
  if (!HasRoomFor(bytes) && empty_cache_) empty_cache_();
}

}  // namespace tallyfold
