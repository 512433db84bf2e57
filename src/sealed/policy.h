#pragma once

// What to seal, merge and drop next, as pure functions of a catalog. Results point into it.

#include <cstdint>
#include <optional>
#include <span>

#include "sealed/catalog.h"

namespace tallyfold::sealed {

// The last files of a series that follow one another with no gap.
std::span<const ListedFile> LastRun(std::span<const ListedFile> files);

struct Gap {
  Version first{};
  std::optional<Version> last;  // Empty if nothing follows it.
};
// It starts at the oldest version above the floor that some series lacks. Every series that lacks
// that version lacks the whole of it.
Gap FirstGap(const Catalog& catalog, Version floor);

// The oldest files of a series, which no read from the floor up can use. Tables lead on from their
// shard's base, so they may be needed far below the floor. Records have no base.
std::span<const ListedFile> Expired(std::span<const ListedFile> series, Version floor,
                                    std::optional<Version> base);

struct MergeLimits {
  Version floor{};
  std::optional<std::uint64_t> retained_versions;
  std::uint64_t memory_bytes = 0;
};
// About the most memory that merging these files takes.
std::uint64_t MergingBytes(std::span<const ListedFile> files);
// The files of a series that should become one, or none. A table absorbs each older neighbour that
// is at most three times the total so far. Records merge sixteen at a time while under 1 GiB. No
// result spans over a quarter of the retention window, so that pruning can free it in time.
std::span<const ListedFile> NextMerge(std::span<const ListedFile> series,
                                      const MergeLimits& limits);

}  // namespace tallyfold::sealed
