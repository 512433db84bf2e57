#include "engine/sealing/pace.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

constexpr Duration kTurn = std::chrono::milliseconds(10);
constexpr Duration kLongestRest = std::chrono::seconds(2);
constexpr std::int64_t kShare = 16;

}  // namespace

BackgroundPace::BackgroundPace(const Site& site, const Gate& gate)
    : site_(site),
      gate_(gate),
      rested_at_(site.runtime.Now()),
      stopped_(site.runtime.NewCondition()) {}

Status BackgroundPace::Yield() {
  const Duration worked = site_.runtime.Now() - rested_at_;
  if (worked >= kTurn && loan_.expired()) {
    rested_at_ += worked;
    const Version committed = gate_.marker()->version();
    const auto threads = std::min<std::int64_t>(site_.options.threads, kShare / 4 * 3);
    if (std::exchange(seen_, committed) != committed) {
      Rest(std::min(worked * (kShare - threads) / threads, kLongestRest));
    }
  }
  return stopping_ ? Error(Code::kCancelled, "the engine is stopping") : Status();
}

bool BackgroundPace::Rest(Duration duration) {
  std::unique_lock lock(mutex_);
  stopped_->WaitUntil(lock, site_.runtime.Now() + duration, [this] { return stopping(); });
  rested_at_ = site_.runtime.Now();
  return !stopping_;
}

Result<std::shared_ptr<Pin>> BackgroundPace::Borrow(std::uint64_t bytes) {
  std::shared_ptr<Pin> loan;
  if (site_.options.lend) {
    TF_ASSIGN(loan,
              site_.options.lend({.bytes = bytes, .given_up = [this] { return stopping(); }}));
  }
  loan_ = loan;
  return loan;
}

void BackgroundPace::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  stopped_->NotifyAll();
}

}  // namespace tallyfold
