#pragma once

// How long this process waits for a processor. A thread that does nothing else sleeps again and
// again, and notes how late it wakes. So work that merely keeps a stub's loop busy does not count.

#include <algorithm>
#include <atomic>

#include "protocol/event_loop.h"
#include "protocol/timing.h"

namespace tallyfold::orderer {

// Any thread may call it.
class LatenessMeter {
 public:
  LatenessMeter(Runtime& runtime, const Timing& timing)
      : heartbeat_(timing.heartbeat), due_at_(runtime.Now()), loop_(runtime) {
    loop_.Start("lateness", [this, &runtime] { return Wake(runtime.Now()); });
  }

  // The mean of the last few seconds.
  Duration mean() const { return mean_; }

 private:
  static constexpr int kWakesPerHeartbeat = 3;
  static constexpr int kWakesRemembered = 64;

  // One long pause counts for no more than a short one.
  Time Wake(Time now) {
    mean_ =
        mean() + (std::clamp(now - due_at_, Duration{}, heartbeat_) - mean()) / kWakesRemembered;
    return due_at_ = now + heartbeat_ / kWakesPerHeartbeat;
  }

  const Duration heartbeat_;
  Time due_at_;  // Only the loop uses it.
  std::atomic<Duration> mean_ = Duration{};
  EventLoop loop_;
};

}  // namespace tallyfold::orderer
