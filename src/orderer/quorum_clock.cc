#include "orderer/quorum_clock.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace tallyfold::orderer {
namespace {

// A clock that is set back is followed after two rounds.
constexpr Duration kRound = std::chrono::seconds(2);
constexpr Duration kLongestCountedSilence = std::chrono::milliseconds(250);

}  // namespace

std::uint64_t QuorumClock::Reading::AdvancedTo(Time now) const {
  return clock_ms + static_cast<std::uint64_t>((now - heard_at) / std::chrono::milliseconds(1));
}

void QuorumClock::Note(NodeId validator, std::uint64_t clock_ms, Time now) {
  const Reading reading{clock_ms, now};
  awake_ += std::min(now - std::exchange(heard_at_, now), kLongestCountedSilence);
  const Reports fresh{reading, reading, now, awake_};
  Reports& reports = reports_.try_emplace(validator, fresh).first->second;
  reports.heard_at = now;
  if (awake_ - reports.round_began >= 2 * kRound) {
    reports = fresh;
  } else if (awake_ - reports.round_began >= kRound) {
    reports = {reading, reports.best, now, awake_};
  } else if (clock_ms > reports.best.AdvancedTo(now)) {
    reports.best = reading;
  }
}

std::uint64_t QuorumClock::NowMs(Time now) const {
  if (reports_.size() < quorum_) return 0;
  std::vector<Reading> latest;
  latest.reserve(reports_.size());
  for (const auto& [validator, reports] : reports_) {
    latest.push_back({std::max(reports.best.AdvancedTo(now), reports.best_before.AdvancedTo(now)),
                      reports.heard_at});
  }
  std::ranges::sort(latest, std::greater(), &Reading::heard_at);
  latest.resize(quorum_);
  std::ranges::sort(latest, {}, &Reading::clock_ms);
  // Of two middle ones it takes the earlier, since a tick cannot be taken back.
  return latest[(quorum_ - 1) / 2].clock_ms;
}

}  // namespace tallyfold::orderer
