#include "replica/setbacks.h"

#include <algorithm>

namespace tallyfold::replica {
namespace {

// These count takeover times.
constexpr int kFirstRepairRest = 30;
constexpr int kFailuresForgotten = 60;

constexpr std::size_t kRepairRestDoublings = 5;
constexpr std::size_t kMostMended = 1024;

// Whether a failure ends by itself, once there is space or peers answer.
bool IsWorthWaitingOut(Code code) {
  return code == Code::kDiskFull || code == Code::kUnavailable || code == Code::kCancelled ||
         code == Code::kPruned || code == Code::kOverloaded;
}

}  // namespace

void Setbacks::NoteFailure(const Status& error, Version committed, Time now) {
  if (committed != failed_at_ || now > forget_at_) {
    failures_ = 0;
    mended_.clear();
  }
  failed_at_ = committed;
  forget_at_ = now + kFailuresForgotten * timing_.takeover;
  trouble_ = error;
  const std::size_t earlier = IsWorthWaitingOut(error.code()) ? waits_++ : failures_++;
  retry_at_ = now + (exhausted() ? timing_.takeover : timing_.Backoff(earlier));
}

void Setbacks::NoteProgress() {
  trouble_ = {};
  waits_ = 0;
}

void Setbacks::Forget() {
  failures_ = vain_repairs_ = 0;
  retry_at_ = Time::min();
}

void Setbacks::PostponeRepair(Time now, std::size_t damages) {
  unmended_ = damages;
  const int doubled = 1 << std::min(vain_repairs_++, kRepairRestDoublings);
  repair_at_ = now + doubled * kFirstRepairRest * timing_.takeover;
}

void Setbacks::NoteRepaired() {
  vain_repairs_ = 0;
  if (mended_.size() == kMostMended) mended_.clear();
  if (trouble_.code() != Code::kCorrupt || failures_ == 0) return;
  if (mended_.insert(trouble_.message()).second) --failures_;
}

void Setbacks::NoteDamages(std::size_t damages) {
  if (damages > unmended_) repair_at_ = Time::min();
}

}  // namespace tallyfold::replica
