#include "stores/cache_lender.h"

#include <algorithm>
#include <utility>

#include "base/shortage.h"
#include "stores/built_in_state.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLendingInterval = 20ms;
constexpr Duration kRestingInterval = 250ms;

}  // namespace

class CacheLender::Enrolment final : public Pin {
 public:
  Enrolment(CacheLender& lender, Borrower borrower) : lender_(lender) {
    const std::lock_guard lock(lender_.mutex_);
    place_ = lender_.borrowers_.insert(lender_.borrowers_.end(), std::move(borrower));
  }
  ~Enrolment() override {
    const std::lock_guard lock(lender_.mutex_);
    lender_.borrowers_.erase(place_);
  }

 private:
  CacheLender& lender_;
  std::list<Borrower>::iterator place_;
};

CacheLender::CacheLender(std::uint64_t memory_bytes, Runtime& runtime,
                         std::function<std::uint64_t()> resident_bytes)
    : runtime_(runtime),
      resident_bytes_(std::move(resident_bytes)),
      wake_(runtime.NewCondition()),
      policy_(memory_bytes) {
  if (!policy_.ever_lends()) return;
  // Without the thread nothing is lent, which costs only speed.
  if (auto thread = TrySpawn(runtime, "lender", [this] { Keep(); }); thread.ok()) {
    keeper_ = *std::move(thread);
  }
}

CacheLender::~CacheLender() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_->NotifyAll();
  keeper_.reset();
}

StateOpener CacheLender::Serving(StateOpener open) {
  return [this, open = open ? std::move(open) : OpenBuiltInState](StateOptions options) {
    options.lender = this;
    return open(options);
  };
}

std::unique_ptr<Pin> CacheLender::Enrol(Borrower borrower) {
  return std::make_unique<Enrolment>(*this, std::move(borrower));
}

void CacheLender::Recall() {
  const std::lock_guard lock(mutex_);
  policy_.Recall(runtime_.Now());
  TakeBackBeyond(0);
}

std::uint64_t CacheLender::LentBytes() const {
  std::uint64_t bytes = 0;
  for (const Borrower& borrower : borrowers_) bytes += borrower.loan_bytes;
  return bytes;
}

void CacheLender::TakeBackBeyond(std::uint64_t most_bytes) {
  for (Borrower& borrower : borrowers_) {
    if (borrower.loan_bytes > most_bytes) borrower.set_loan(borrower.loan_bytes = most_bytes);
    most_bytes -= borrower.loan_bytes;
  }
}

void CacheLender::Keep() {
  constexpr std::uint64_t kStepBytes = LoanPolicy::kStepBytes;
  std::unique_lock lock(mutex_);
  while (!wake_->WaitUntil(lock,
                           runtime_.Now() + (LentBytes() > 0 ? kLendingInterval : kRestingInterval),
                           [this] { return stopping_; })) {
    if (borrowers_.empty()) continue;
    const std::uint64_t most_bytes =
        policy_.Observe(runtime_.Now(), resident_bytes_(), LentBytes());
    TakeBackBeyond(most_bytes);
    for (Borrower& borrower : borrowers_) {
      if (LentBytes() + kStepBytes <= most_bytes && borrower.room_bytes() <= kStepBytes) {
        borrower.set_loan(borrower.loan_bytes += kStepBytes);
      }
    }
  }
}

}  // namespace tallyfold
