#include "engine/sealing/backlog.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tallyfold {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::uint64_t kBytesPerNote = 1 << 20;
constexpr Seconds kFirstLongestDelay{0.2};
constexpr double kLongestDelayGrowth = 4;  // For each further ceiling.
// Beyond this the sealer is as good as stuck.
constexpr Seconds kLongestDelay{600};

double Between(std::uint64_t before, std::uint64_t after) {
  return static_cast<double>(after) - static_cast<double>(before);
}

}  // namespace

void LogMeter::Note(Version version, std::uint64_t written_bytes) {
  const std::size_t count = points_.size();
  if (count >= 2 && written_bytes - points_[count - 2].written_bytes < kBytesPerNote)
    points_.pop_back();
  points_.push_back({version, written_bytes});
}

std::uint64_t LogMeter::WrittenAt(Version version) {
  while (points_.size() >= 2 && points_[1].version <= version) points_.pop_front();
  const Point& before = points_.front();
  if (points_.size() == 1 || version <= before.version) return before.written_bytes;
  const Point& after = points_[1];
  const double share = Between(Number(before.version), Number(version)) /
                       Between(Number(before.version), Number(after.version));
  return before.written_bytes +
         static_cast<std::uint64_t>(share * Between(before.written_bytes, after.written_bytes));
}

Duration Backlog::Delay(const Sample& now) {
  const std::uint64_t unsealed_bytes = now.written_bytes - now.sealed_bytes;
  shortest_bytes_ = std::min(shortest_bytes_, unsealed_bytes);
  growth_ = Between(shortest_bytes_, unsealed_bytes) / ceiling_bytes_;
  if (growth_ <= 1) {
    watch_.reset();
    return {};
  }
  if (!watch_) watch_ = {.older = now, .newer = now, .last = now, .sealed_at = now.at};
  Watch& watch = *watch_;
  const Sample last = std::exchange(watch.last, now);
  const Duration gap = now.at - watch.sealed_at;
  if (now.sealed_bytes > last.sealed_bytes) {
    watch.longest_gap = std::max(watch.longest_gap, gap);
    watch.sealed_at = now.at;
  } else if (gap > 2 * std::max(interval_, watch.longest_gap)) {
    return {};
  }
  if (Between(watch.newer.sealed_bytes, now.sealed_bytes) >= ceiling_bytes_)
    watch.older = std::exchange(watch.newer, now);
  const double sealed_bytes = Between(watch.older.sealed_bytes, now.sealed_bytes);
  if (sealed_bytes <= 0) return {};

  const double excess = growth_ - 1;
  const Seconds per_byte =
      2 * std::min(excess, 1.0) * Seconds(now.at - watch.older.at) / sealed_bytes;
  const Seconds owed = std::max(watch.due, last.at) - now.at +
                       per_byte * Between(last.written_bytes, now.written_bytes);
  const Seconds longest = std::min(
      kLongestDelay, kFirstLongestDelay * std::pow(kLongestDelayGrowth, std::max(excess - 1, 0.0)));
  const auto delay =
      std::chrono::duration_cast<Duration>(std::clamp(owed, Seconds::zero(), longest));
  watch.due = now.at + delay;
  return delay;
}

}  // namespace tallyfold
