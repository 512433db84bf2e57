#include "replica/lifecycle/setbacks.h"

#include <algorithm>
#include <utility>

namespace tallyfold::replica {
namespace {

// These count takeover times.
constexpr int kFirstRepairRest = 30;
constexpr int kFailuresForgotten = 60;

constexpr std::size_t kRepairRestDoublings = 5;
constexpr std::size_t kMostRemembered = 1024;

// Whether a failure ends by itself, once there is space or peers answer.
bool IsWorthWaitingOut(Code code) {
  return code == Code::kDiskFull || code == Code::kUnavailable || code == Code::kCancelled ||
         code == Code::kPruned || code == Code::kOverloaded;
}

}  // namespace

void Setbacks::NoteFailure(const Status& error, Version committed, Time now) {
  if (committed != failed_at_ || now > forget_at_) {
    failures_ = 0;
    dealt_with_.clear();
  }
  failed_at_ = committed;
  forget_at_ = now + kFailuresForgotten * timing_.takeover;
  trouble_ = error;
  last_damage_ = error.code() == Code::kCorrupt ? std::optional(error.message()) : std::nullopt;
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
  ExcuseNewDamage();
  unmended_ = damages;
  const int doubled = 1 << std::min(vain_repairs_++, kRepairRestDoublings);
  repair_at_ = now + doubled * kFirstRepairRest * timing_.takeover;
}

void Setbacks::NoteRepaired() {
  vain_repairs_ = 0;
  ExcuseNewDamage();
}

void Setbacks::ExcuseNewDamage() {
  if (dealt_with_.size() == kMostRemembered) dealt_with_.clear();
  const std::optional<std::string> damage = std::exchange(last_damage_, std::nullopt);
  if (damage && failures_ > 0 && dealt_with_.insert(*damage).second) --failures_;
}

void Setbacks::NoteDamages(std::size_t damages) {
  if (damages > unmended_) repair_at_ = Time::min();
}

}  // namespace tallyfold::replica
