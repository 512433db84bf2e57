#include "engine/history/retention.h"

#include <algorithm>
#include <utility>

#include "engine/gate.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

// Measuring may read the logs, so it waits until the files have changed by this share of the limit.
constexpr std::uint64_t kMeasuresPerLimit = 64;

}  // namespace

Version Retention::WantedFloor(const OverallMarker& marker, bool in_a_hurry) {
  const Version floor = FloorForLimits(marker, in_a_hurry);
  const auto& saved_elsewhere = stores_.site().options.saved_elsewhere;
  if (!saved_elsewhere || floor <= marker.oldest_kept()) return floor;
  return std::min(floor, saved_elsewhere(marker.oldest_kept()));
}

Version Retention::FloorForLimits(const OverallMarker& marker, bool in_a_hurry) {
  const EngineOptions& options = stores_.site().options;
  const std::uint64_t held = Number(marker.version()) - Number(marker.oldest_kept()) + 1;
  const std::uint64_t retained = options.WindowAt(marker.version()).value_or(held);
  const std::uint64_t stride = in_a_hurry ? 1 : std::max<std::uint64_t>(retained / 4, 1);
  const bool is_due = held > retained && held - retained >= stride;
  const Version floor{Number(marker.oldest_kept()) + (is_due ? held - retained : 0)};
  if (!options.retained_bytes) return floor;
  const bool makes_room = is_asked_for_logs_ && !std::exchange(has_counted_logs_, true);
  counts_logs_ = makes_room || stores_.state().HistoryOf(0) == nullptr;
  if (makes_room) measured_at_bytes_ = 0;
  // Sealing shrinks the rest once it has room, and logs are freed by the segment.
  const std::uint64_t most_bytes =
      makes_room ? 2 * kStoreCount * options.tuning.segment_bytes : UINT64_MAX;
  return std::max(floor, FloorForSize(marker, *options.retained_bytes, most_bytes));
}

// Only what lies above the floor counts. Files go some time after the floor has passed them, and
// counting those would raise it again and again for the same bytes.
Version Retention::FloorForSize(const OverallMarker& marker, std::uint64_t limit_bytes,
                                std::uint64_t most_pruned_bytes) {
  const std::shared_ptr<const sealed::Catalog> catalog = stores_.sealed().catalog().Pin();
  std::uint64_t total_bytes = sealed::BytesOf(catalog->listed());
  for (const Store* store : stores_.stores()) total_bytes += counts_logs_ ? store->disk_bytes() : 0;
  const auto [less, more] = std::minmax(total_bytes, measured_at_bytes_);
  if (total_bytes <= limit_bytes || more - less <= limit_bytes / kMeasuresPerLimit) {
    return floor_for_size_;
  }
  measured_at_bytes_ = total_bytes;
  std::uint64_t low = Number(marker.oldest_kept());
  if (const std::uint64_t held_bytes = HistoryBytesFrom(marker, *catalog, marker.oldest_kept());
      held_bytes > limit_bytes) {
    const std::uint64_t kept_bytes =
        held_bytes - std::min(held_bytes - limit_bytes / 5 * 4, most_pruned_bytes);
    for (std::uint64_t high = Number(marker.version()); low < high;) {
      const std::uint64_t middle = low + (high - low) / 2;
      if (HistoryBytesFrom(marker, *catalog, Version{middle}) <= kept_bytes) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    floor_for_size_ = std::max(floor_for_size_, Version{low});
  }
  return floor_for_size_;
}

// Each version that is served counts once, and nothing that is set aside does, so a discard never
// raises the floor. What cannot be measured counts as nothing, which errs towards keeping history.
std::uint64_t Retention::HistoryBytesFrom(const OverallMarker& marker,
                                          const sealed::Catalog& catalog, Version version) const {
  // Only a full disk is worth a guess.
  const auto estimate = counts_logs_ ? sealed::Estimate::kEven : sealed::Estimate::kLeast;
  std::uint64_t bytes = 0;
  for (const Part& part : PartsOf(marker)) {
    bytes += sealed::BytesFrom(catalog.Part(part.id), std::max(version, part.first), estimate);
  }
  for (Store* store : stores_.stores()) {
    if (!counts_logs_ || store->commit_log() == nullptr) continue;
    if (const Result<std::uint64_t> logged = store->commit_log()->BytesFrom(version); logged.ok()) {
      bytes += *logged;
    }
  }
  return bytes;
}

}  // namespace tallyfold
