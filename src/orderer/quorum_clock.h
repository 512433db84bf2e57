#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "base/transport.h"
#include "tallyfold/runtime.h"

namespace tallyfold::orderer {

// The time for ticks: the median of the clocks of the quorum that reported last, each advanced by
// the stub's monotonic clock. The stub's own wall clock plays no part. For one thread.
class QuorumClock {
 public:
  explicit QuorumClock(std::size_t quorum) : quorum_(quorum) {}

  void Note(NodeId validator, std::uint64_t clock_ms, Time now) {
    readings_[validator] = {clock_ms, now};
  }
  // Milliseconds since 1970. Until a quorum has reported it is 0, which raises no ledger's time.
  std::uint64_t NowMs(Time now) const;

 private:
  struct Reading {
    std::uint64_t clock_ms = 0;
    Time heard_at;
  };

  std::size_t quorum_;
  std::map<NodeId, Reading> readings_;
};

}  // namespace tallyfold::orderer
