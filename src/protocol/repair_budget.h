#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/timing.h"
#include "protocol/window.h"

namespace tallyfold {

// Bounds the blocks that a member of a relayed network sends in answer to Wants. Such answers grow
// with the validators just when links are full, and would make more of them late. The budget
// follows the load, so it needs no figure for the link.
class RepairBudget {
 public:
  RepairBudget(const Timing& timing, std::int64_t saved_bytes)
      : longest_refusal_(timing.takeover / 4), saved_bytes_(saved_bytes), bytes_(saved_bytes) {}

  // Each new block earns two copies of itself.
  void Earn(const Block& block) {
    const auto earned = static_cast<std::int64_t>(2 * BlockBytes(block));
    bytes_ = std::max(bytes_, std::min(bytes_ + earned, std::max(saved_bytes_, earned)));
  }
  // A stalled ledger earns nothing, so some answers go in any case.
  bool Allows(Time now) const { return bytes_ > 0 || now >= spent_at_ + longest_refusal_; }
  void Spend(std::span<const BlockPointer> blocks, Time now) {
    for (const BlockPointer& block : blocks) {
      bytes_ = std::max(bytes_ - static_cast<std::int64_t>(BlockBytes(*block)), -saved_bytes_);
      spent_at_ = now;
    }
  }

 private:
  const Duration longest_refusal_;
  const std::int64_t saved_bytes_;  // The most that small blocks build up, and the largest debt.
  std::int64_t bytes_;
  Time spent_at_ = Time::min();
};

}  // namespace tallyfold
