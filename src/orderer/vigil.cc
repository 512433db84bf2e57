#include "orderer/vigil.h"

#include <algorithm>
#include <utility>

namespace tallyfold::orderer {
namespace {

// A silence is enough once it is this many times the longest recent gap.
constexpr int kGapsOfSilence = 3;
// A gap is forgotten over this many times its own length.
constexpr int kGapMemory = 32;

Duration LeastSilence(const Timing& timing) { return timing.takeover * 3 / 10; }
// What it expects of a path that it does not know yet.
Duration FirstGap(const Timing& timing) { return timing.takeover / 5; }
Duration LongestGap(const Timing& timing) { return 2 * timing.takeover; }

}  // namespace

void Vigil::Advance(Time now) {
  const Duration ran_for = now - std::max(std::exchange(ran_at_, now), now - timing_.retry);
  for (auto& [stub, watched] : stubs_) watched.silence += ran_for;
}

void Vigil::OnPulse(NodeId stub, std::uint64_t process, Time now) {
  Advance(now);
  Watched& watched =
      stubs_.try_emplace(stub, Watched{process, now, {}, FirstGap(timing_)}).first->second;
  const Duration gap = now - std::exchange(watched.heard, now);
  watched.silence = {};
  // A restart says nothing of the path.
  if (std::exchange(watched.process, process) != process) return;
  watched.longest_gap =
      std::max(std::min(gap, LongestGap(timing_)), watched.longest_gap - gap / kGapMemory);
}

Vigil::Silence Vigil::SilenceOf(NodeId stub) const {
  const auto found = stubs_.find(stub);
  if (found == stubs_.end()) return {};
  const Watched& watched = found->second;
  return {watched.silence, std::max(LeastSilence(timing_), kGapsOfSilence * watched.longest_gap)};
}

}  // namespace tallyfold::orderer
