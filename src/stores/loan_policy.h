#pragma once

// How much a process can lend its cache, from what it is seen to use.
//
// Each part of a node has a share of the memory that suits its worst moment, and most are far
// below that for nearly all the time. The loan is what has stood idle for a minute or two, less a
// margin. That is for whatever grows with no warning, while the loan is being given back.

#include <cstdint>

#include "tallyfold/runtime.h"

namespace tallyfold {

// For one thread at a time.
class LoanPolicy {
 public:
  // A loan grows by this much at a time, and is a multiple of it.
  static constexpr std::uint64_t kStepBytes = 4 << 20;

  // `memory_bytes` is the bound on the whole process.
  explicit LoanPolicy(std::uint64_t memory_bytes);

  bool ever_lends() const { return ceiling_bytes_ > 0; }
  std::uint64_t margin_bytes() const { return margin_bytes_; }

  // The most that may be lent now. `lent_bytes` is part of `resident_bytes`.
  std::uint64_t Observe(Time now, std::uint64_t resident_bytes, std::uint64_t lent_bytes);
  // As if the process had just needed all of its memory.
  void Recall(Time now) { Observe(now, ceiling_bytes_, 0); }

 private:
  const std::uint64_t margin_bytes_;
  const std::uint64_t ceiling_bytes_;
  // The most that the process took without the loan, in this period and in the one before.
  std::uint64_t peak_bytes_ = 0;
  std::uint64_t earlier_peak_bytes_ = 0;
  Time period_end_ = Time::min();
};

}  // namespace tallyfold
