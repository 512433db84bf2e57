#include "sealed/proved_sums.h"

namespace tallyfold::sealed {
namespace {

// Each of the 33 series has some dozens of files that may yet merge.
constexpr std::uint64_t kMostSums = 4096;

}  // namespace

KeyedSum ProvedSums::Zero() {
  const std::lock_guard lock(mutex_);
  if (!zero_) zero_.emplace(runtime_);
  return *zero_;
}

void ProvedSums::Keep(const Identity& file, KeyedSum sum) {
  const KeyedSum::Total total = sum.Settle();
  const std::lock_guard lock(mutex_);
  if (!zero_ || !zero_->SharesKeyWith(sum)) return;
  kept_[file] = {total, ++count_};
  if (kept_.size() <= kMostSums) return;
  std::erase_if(kept_, [&](const auto& one) { return count_ - one.second.number > kMostSums / 2; });
}

std::optional<KeyedSum::Total> ProvedSums::Take(const Identity& file) {
  const std::lock_guard lock(mutex_);
  const auto taken = kept_.extract(file);
  return taken ? std::optional(taken.mapped().total) : std::nullopt;
}

}  // namespace tallyfold::sealed
