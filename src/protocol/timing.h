#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

#include "tallyfold/runtime.h"
#include "tallyfold/status.h"

namespace tallyfold {

// How long members wait for each other. Safety depends on none of it. Give every member of a
// network the same values.
struct Timing {
  // How often an idle stub shows that it lives, and an idle follower renews its subscription.
  Duration heartbeat = std::chrono::milliseconds(100);
  // The least wait before asking again for something that has not come.
  Duration retry = std::chrono::milliseconds(50);
  // The silence after which a stub counts as gone, and a standby takes over. A standby that misses
  // its pulses too may do so after three tenths of this.
  Duration takeover = std::chrono::milliseconds(1000);

  // The wait after this many failures in a row: none, then `retry`, doubling up to `takeover`.
  Duration Backoff(std::size_t failures) const {
    if (failures == 0) return {};
    return std::min(takeover, retry * (1 << std::min<std::size_t>(failures - 1, 16)));
  }
};

inline Status CheckTiming(const Timing& timing) {
  if (timing.retry < std::chrono::milliseconds(1) ||
      timing.heartbeat < std::chrono::milliseconds(1) || timing.takeover < 3 * timing.heartbeat) {
    return {Code::kInvalid,
            "the retry and heartbeat times must be 1 ms or more, and the takeover time three "
            "heartbeats or more"};
  }
  return {};
}

}  // namespace tallyfold
