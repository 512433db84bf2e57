#include "engine/sealing/backlog.h"

#include <algorithm>

namespace tallyfold {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr int kFreeingsBeforeSlowing = 3;
constexpr double kAllowedShare = 0.9;
constexpr Duration kFirstLongestDelay = std::chrono::milliseconds(200);
// Beyond this the sealer is as good as stuck.
constexpr Seconds kMostOwed{600};

double Growth(std::uint64_t before, std::uint64_t after) {
  return static_cast<double>(after) - static_cast<double>(before);
}

double Freed(const Backlog::Sample& before, const Backlog::Sample& after) {
  return Growth(before.written_bytes, after.written_bytes) -
         Growth(before.kept_bytes, after.kept_bytes);
}

}  // namespace

bool Backlog::Observe(const Sample& now, bool has_caught_up) {
  const std::lock_guard lock(mutex_);
  // Logs take their space in steps, which looks like a little freeing in between.
  if (10 * Freed(last_, now) > Growth(last_.written_bytes, now.written_bytes)) ++freeings_;
  const Duration owed = Owed(now);
  if (allowed_bytes_per_second_ == 0) longest_delay_ = kFirstLongestDelay;
  if (owed > longest_delay_) longest_delay_ *= 2;
  // The last block has yet to be paid for, and older debts would only lengthen the waits.
  carried_ = std::min(owed, longest_delay_);
  last_ = now;
  allowed_bytes_per_second_ = 0;
  if (!shortest_ || has_caught_up || now.kept_bytes <= shortest_->kept_bytes) {
    shortest_ = now;
    freeings_ = 0;
    return false;
  }
  // A sealer that is far slower than commits frees too little to be counted, but that adds up.
  const bool frees =
      freeings_ >= kFreeingsBeforeSlowing ||
      (Freed(*shortest_, now) > static_cast<double>(long_bytes_) &&
       5 * Freed(*shortest_, now) < Growth(shortest_->written_bytes, now.written_bytes));
  if (frees && now.kept_bytes > long_bytes_) {
    allowed_bytes_per_second_ = kAllowedShare * std::max(Freed(*shortest_, now), 0.0) /
                                Seconds(now.at - shortest_->at).count();
  }
  return true;
}

Duration Backlog::Delay(const Sample& now) const {
  const std::lock_guard lock(mutex_);
  if (now.at > last_.at + 2 * interval_) return {};
  return std::min(Owed(now), longest_delay_);
}

Duration Backlog::Owed(const Sample& now) const {
  if (allowed_bytes_per_second_ == 0) return {};
  const Seconds due(Growth(last_.written_bytes, now.written_bytes) / allowed_bytes_per_second_);
  return std::chrono::duration_cast<Duration>(
      std::clamp<Seconds>(carried_ + due - (now.at - last_.at), Seconds::zero(), kMostOwed));
}

bool Backlog::slows_commits() const {
  const std::lock_guard lock(mutex_);
  return allowed_bytes_per_second_ > 0;
}

}  // namespace tallyfold
