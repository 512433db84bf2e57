#include "stores/loan_policy.h"

#include <algorithm>
#include <utility>

namespace tallyfold {
namespace {

// Under a smaller bound the shares are tight as they are, and the margin would be too.
constexpr std::uint64_t kLeastLendingBytes = 1 << 30;
constexpr std::uint64_t kMemoryPerMarginByte = 8;
// Large work waits while the loan is given back.
constexpr std::uint64_t kLargestLoanBytes = 256 << 20;
// Sealing and merging come round within this.
constexpr auto kPeriod = std::chrono::minutes(1);

}  // namespace

LoanPolicy::LoanPolicy(std::uint64_t memory_bytes)
    : margin_bytes_(memory_bytes / kMemoryPerMarginByte),
      ceiling_bytes_(memory_bytes < kLeastLendingBytes ? 0 : memory_bytes - margin_bytes_) {}

std::uint64_t LoanPolicy::Observe(Time now, std::uint64_t resident_bytes,
                                  std::uint64_t lent_bytes) {
  // A process that cannot see its own size takes the worst for granted.
  const std::uint64_t own_bytes =
      resident_bytes > lent_bytes ? resident_bytes - lent_bytes : ceiling_bytes_;
  if (now >= period_end_) {
    earlier_peak_bytes_ = std::exchange(peak_bytes_, 0);
    period_end_ = now + kPeriod;
  }
  peak_bytes_ = std::max(peak_bytes_, own_bytes);
  const std::uint64_t idle_bytes =
      ceiling_bytes_ - std::min(ceiling_bytes_, std::max(peak_bytes_, earlier_peak_bytes_));
  return std::min(idle_bytes, kLargestLoanBytes) / kStepBytes * kStepBytes;
}

}  // namespace tallyfold
