#include "orderer/quorum_clock.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace tallyfold::orderer {
namespace {

// A clock that is slow, or is set back too little to run backwards, is followed after two rounds.
constexpr Duration kRound = std::chrono::seconds(2);
constexpr Duration kLongestCountedSilence = std::chrono::milliseconds(250);
constexpr Duration kSweep = std::chrono::milliseconds(200);
constexpr std::uint64_t kLeastJumpMs = 250;

}  // namespace

std::uint64_t QuorumClock::Reading::AdvancedTo(Time now) const {
  return clock_ms + static_cast<std::uint64_t>((now - heard_at) / std::chrono::milliseconds(1));
}

std::uint64_t QuorumClock::Reports::AdvancedTo(Time now) const {
  return std::max(best.AdvancedTo(now), best_before.AdvancedTo(now));
}

void QuorumClock::Reports::LowerTo(const Reading& limit) {
  for (Reading* const reading : {&best, &best_before}) {
    if (reading->AdvancedTo(limit.heard_at) > limit.clock_ms) *reading = limit;
  }
}

void QuorumClock::Note(NodeId validator, std::uint64_t clock_ms, Time now) {
  const Reading reading{clock_ms, now};
  awake_ += std::min(now - std::exchange(heard_at_, now), kLongestCountedSilence);
  if (Jumps(validator, reading)) LowerTheSilent(Time::max(), now);
  const Reports fresh{reading, reading, reading, awake_};
  Reports& reports = reports_.try_emplace(validator, fresh).first->second;
  if (const Reading last = std::exchange(reports.last, reading); clock_ms < last.clock_ms) {
    // This report may have waited as long as the last one had.
    const std::uint64_t waited_ms =
        std::max(reports.AdvancedTo(now), last.AdvancedTo(now)) - last.AdvancedTo(now);
    reports.LowerTo({clock_ms + waited_ms, now});
  }
  if (awake_ - reports.round_began >= 2 * kRound) {
    reports = fresh;
  } else if (awake_ - reports.round_began >= kRound) {
    reports = {reading, reports.best, reading, awake_};
  } else if (clock_ms > reports.best.AdvancedTo(now)) {
    reports.best = reading;
  }
  if (awake_ < next_sweep_) return;
  next_sweep_ = awake_ + kSweep;
  LowerTheSilent(std::exchange(swept_at_, now), now);
}

// The last report is never lowered, so two clocks that stay ahead do not lower each other for ever.
bool QuorumClock::Jumps(NodeId validator, const Reading& reading) const {
  const auto known = reports_.find(validator);
  const Time now = reading.heard_at;
  const std::uint64_t expected_ms =
      known == reports_.end()
          ? NowMs(now)
          : std::max(known->second.AdvancedTo(now), known->second.last.AdvancedTo(now));
  return reading.clock_ms > expected_ms + kLeastJumpMs;
}

void QuorumClock::LowerTheSilent(Time since, Time now) {
  if (reports_.size() < quorum_) return;
  const Reading median{NowMs(now), now};
  for (auto& [validator, reports] : reports_) {
    if (reports.last.heard_at < since) reports.LowerTo(median);
  }
}

std::uint64_t QuorumClock::NowMs(Time now) const {
  if (reports_.size() < quorum_) return 0;
  std::vector<Reading> latest;
  latest.reserve(reports_.size());
  for (const auto& [validator, reports] : reports_) {
    latest.push_back({reports.AdvancedTo(now), reports.last.heard_at});
  }
  std::ranges::sort(latest, std::greater(), &Reading::heard_at);
  latest.resize(quorum_);
  std::ranges::sort(latest, {}, &Reading::clock_ms);
  // Of two middle ones it takes the earlier, since a tick cannot be taken back.
  return latest[(quorum_ - 1) / 2].clock_ms;
}

}  // namespace tallyfold::orderer
