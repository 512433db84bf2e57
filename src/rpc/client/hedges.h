#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <mutex>

namespace tallyfold {

// Tells a slow node from a slow ledger, to which a copy of a late request only adds work. Clients
// that share one copy a request freely once later ones have been answered. Without that sign they
// send only a few copies between them, as scouts. Any thread may call it.
class Hedges {
 public:
  using Clock = std::chrono::steady_clock;
  static constexpr std::size_t kMostScouts = 3;

  void NoteAnswered(Clock::time_point began) {
    const std::lock_guard lock(mutex_);
    newest_answered_ = std::max(newest_answered_, began);
  }
  bool IsOvertaken(Clock::time_point began) const {
    const std::lock_guard lock(mutex_);
    return newest_answered_ > began;
  }

  bool TakeScout() {
    const std::lock_guard lock(mutex_);
    if (scouts_ == kMostScouts) return false;
    ++scouts_;
    return true;
  }
  void ReturnScouts(std::size_t count) {
    const std::lock_guard lock(mutex_);
    scouts_ -= count;
  }

 private:
  mutable std::mutex mutex_;  // Guards the rest.
  Clock::time_point newest_answered_;
  std::size_t scouts_ = 0;
};

}  // namespace tallyfold
