#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "base/transport.h"
#include "tallyfold/runtime.h"

namespace tallyfold::orderer {

// The time for ticks: the median of the clocks of the quorum that reported last, each advanced by
// the stub's monotonic clock. The stub's own wall clock plays no part. For one thread.
//
// A report may have waited for any time, on its way or while the stub was paused, so it shows only
// that the clock is at least that far. A validator's time is therefore the latest that its recent
// reports give. Reports age only while some validator's arrive, so a pause makes it forget nothing.
//
// Two clocks that are ahead in turn must not count as ahead together. So a clock that runs
// backwards takes its earlier reports with it, and one that falls silent counts for no more than
// the median. When one jumps ahead, so does every other until it has reported again. Each term
// needs a new one.
class QuorumClock {
 public:
  explicit QuorumClock(std::size_t quorum) : quorum_(quorum) {}

  void Note(NodeId validator, std::uint64_t clock_ms, Time now);
  // Milliseconds since 1970. Until a quorum has reported it is 0, which raises no ledger's time.
  std::uint64_t NowMs(Time now) const;

 private:
  struct Reading {
    std::uint64_t clock_ms = 0;
    Time heard_at;

    std::uint64_t AdvancedTo(Time now) const;
  };
  // The readings that give the latest time, in the round of reports under way and in the last.
  struct Reports {
    Reading best;
    Reading best_before;
    Reading last;
    Duration round_began{};  // By `awake_`.

    std::uint64_t AdvancedTo(Time now) const;
    void LowerTo(const Reading& limit);
  };

  bool Jumps(NodeId validator, const Reading& reading) const;
  // Lowers to the median those that were last heard before `since`.
  void LowerTheSilent(Time since, Time now);

  std::size_t quorum_;
  Time heard_at_{};
  Duration awake_{};  // For how long reports have been arriving.
  Time swept_at_{};
  Duration next_sweep_{};  // By `awake_`.
  std::map<NodeId, Reports> reports_;
};

}  // namespace tallyfold::orderer
