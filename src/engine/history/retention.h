#pragma once

// How far the configured retention lets the floor rise. Each new floor may cost the state a new
// base, so the floor moves in strides: by a quarter of a window of versions once that many lie
// outside it, and by a fifth of a size once history has passed it.

#include <atomic>
#include <cstdint>

#include "engine/store_set.h"

namespace tallyfold {

// For one thread, but for the two calls about logs.
class Retention {
 public:
  Retention(StoreSet& stores, bool counts_logs)
      : stores_(stores), is_asked_for_logs_(counts_logs) {}

  // The marker's own floor if no stride is due. In a hurry, one version is a stride.
  Version WantedFloor(const OverallMarker& marker, bool in_a_hurry);

  // Sealing shrinks logs up to a hundredfold, so their size says little of what will fit. They
  // count only where nothing seals them, and once after this call.
  void CountLogs() { is_asked_for_logs_ = true; }
  bool is_asked_for_logs() const { return is_asked_for_logs_; }

 private:
  Version FloorForLimits(const OverallMarker& marker, bool in_a_hurry);
  Version FloorForSize(const OverallMarker& marker, std::uint64_t limit_bytes,
                       std::uint64_t most_pruned_bytes);
  std::uint64_t HistoryBytesFrom(const OverallMarker& marker, const sealed::Catalog& catalog,
                                 Version version) const;

  StoreSet& stores_;
  std::uint64_t measured_at_bytes_ = 0;  // What all the files took when history was last measured.
  Version floor_for_size_{};
  std::atomic<bool> is_asked_for_logs_;
  bool has_counted_logs_ = false;
  bool counts_logs_ = false;
};

}  // namespace tallyfold
