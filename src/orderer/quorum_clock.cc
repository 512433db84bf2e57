#include "orderer/quorum_clock.h"

#include <algorithm>
#include <functional>
#include <vector>

namespace tallyfold::orderer {

std::uint64_t QuorumClock::NowMs(Time now) const {
  if (readings_.size() < quorum_) return 0;
  std::vector<Reading> latest;
  latest.reserve(readings_.size());
  for (const auto& [validator, reading] : readings_) {
    const auto age_ms =
        static_cast<std::uint64_t>((now - reading.heard_at) / std::chrono::milliseconds(1));
    latest.push_back({reading.clock_ms + age_ms, reading.heard_at});
  }
  std::ranges::sort(latest, std::greater(), &Reading::heard_at);
  latest.resize(quorum_);
  std::ranges::sort(latest, {}, &Reading::clock_ms);
  // Of two middle ones it takes the earlier, since a tick cannot be taken back.
  return latest[(quorum_ - 1) / 2].clock_ms;
}

}  // namespace tallyfold::orderer
