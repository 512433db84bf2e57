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
constexpr std::uint64_t kStepBytes = LoanPolicy::kStepBytes;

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

bool CacheLender::Advance() {
  const std::lock_guard lock(mutex_);
  // Just after a start, the rest of the process has not yet shown what it needs.
  return keeper_ != nullptr && LentBytes() + kStepBytes <= policy_.margin_bytes() &&
         Review(UINT64_MAX);
}

bool CacheLender::Review(std::uint64_t most_room_bytes) {
  if (borrowers_.empty()) return false;
  // A cache that grows meanwhile is counted twice, and not missed.
  std::uint64_t room_bytes = 0;
  for (const Borrower& borrower : borrowers_) room_bytes += borrower.room_bytes();
  const std::uint64_t resident_bytes = resident_bytes_();
  const std::uint64_t filled_bytes = resident_bytes == 0 ? 0 : resident_bytes + room_bytes;
  const std::uint64_t most_bytes = policy_.Observe(runtime_.Now(), filled_bytes, LentBytes());
  TakeBackBeyond(most_bytes);
  const std::uint64_t lent_bytes = LentBytes();
  for (Borrower& borrower : borrowers_) {
    if (LentBytes() + kStepBytes <= most_bytes && borrower.room_bytes() <= most_room_bytes) {
      borrower.set_loan(borrower.loan_bytes += kStepBytes);
    }
  }
  return LentBytes() > lent_bytes;
}

void CacheLender::Keep() {
  std::unique_lock lock(mutex_);
  while (!wake_->WaitUntil(lock,
                           runtime_.Now() + (LentBytes() > 0 ? kLendingInterval : kRestingInterval),
                           [this] { return stopping_; })) {
    Review(kStepBytes);
  }
}

}  // namespace tallyfold
