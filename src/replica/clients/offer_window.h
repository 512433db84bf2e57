#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <utility>

#include "protocol/timing.h"
#include "protocol/window.h"

namespace tallyfold::replica {

// How much a node may have offered that the stub has not placed: its share of two windows, or as
// much as the stub has lately placed for it. So the stub's queue stays short however many offer,
// and a backlog waits at the nodes, which know when its clients give up.
class OfferWindow {
 public:
  static constexpr std::size_t kMostBytes = std::size_t{4} << 20;

  explicit OfferWindow(const Timing& timing) : lately_(timing.takeover / 2) {}

  void NotePlaced(std::size_t bytes, Time now) {
    placed_.emplace_back(now, bytes);
    placed_bytes_ += bytes;
  }
  void Age(Time now) {
    for (; !placed_.empty() && placed_.front().first + lately_ < now; placed_.pop_front()) {
      placed_bytes_ -= placed_.front().second;
    }
  }

  std::size_t Bytes(std::size_t validators) const {
    return std::min(kMostBytes, std::max(2 * kWindowBytes / validators, placed_bytes_));
  }
  bool is_moving() const { return !placed_.empty(); }

 private:
  const Duration lately_;
  std::deque<std::pair<Time, std::size_t>> placed_;
  std::size_t placed_bytes_ = 0;
};

}  // namespace tallyfold::replica
