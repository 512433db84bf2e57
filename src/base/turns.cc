#include "base/turns.h"

#include <algorithm>

#include "base/check.h"

namespace tallyfold {

Turns::Turns(Runtime& runtime, std::size_t lanes, Version first)
    : changed_(runtime.NewCondition()), lanes_(lanes, first) {}

Result<std::size_t> Turns::Take(Version version) {
  const auto ready = [&] { return std::ranges::find(lanes_, std::optional(version)); };
  std::unique_lock lock(mutex_);
  changed_->Wait(lock, [&] { return !error_.ok() || ready() != lanes_.end(); });
  TF_TRY(error_);
  const std::size_t lane = ready() - lanes_.begin();
  lanes_[lane].reset();
  return lane;
}

void Turns::Pass(std::size_t lane, Version next) {
  const std::lock_guard lock(mutex_);
  TF_CHECK(!lanes_[lane].has_value());
  lanes_[lane] = next;
  changed_->NotifyAll();
}

void Turns::Fail(const Status& error) {
  const std::lock_guard lock(mutex_);
  if (error_.ok()) error_ = error;
  changed_->NotifyAll();
}

Status Turns::error() const {
  const std::lock_guard lock(mutex_);
  return error_;
}

}  // namespace tallyfold
