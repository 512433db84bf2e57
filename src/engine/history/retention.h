#pragma once

// How far the configured retention lets the floor rise. Each new floor may cost the state a new
// base, so the floor moves in strides: by a quarter of a window of versions once that many lie
// outside it, and by a fifth of a size once history has passed it.

#include <cstdint>

#include "engine/store_set.h"

namespace tallyfold {

// For one thread.
class Retention {
 public:
  explicit Retention(StoreSet& stores) : stores_(stores) {}

  // The marker's own floor if no stride is due. In a hurry, one version is a stride.
  Version WantedFloor(const OverallMarker& marker, bool in_a_hurry);

 private:
  Version FloorForSize(const OverallMarker& marker, std::uint64_t limit_bytes);
  std::uint64_t HistoryBytesFrom(const sealed::Catalog& catalog, Version version) const;

  StoreSet& stores_;
  std::uint64_t measured_at_bytes_ = 0;  // What all the files took when history was last measured.
  Version floor_for_size_{};
  bool has_looked_ = false;
  bool counts_logs_ = false;
};

}  // namespace tallyfold
