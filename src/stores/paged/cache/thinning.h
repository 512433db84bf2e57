#pragma once

// Weighs buckets, and drops their cold entries. A hot account then takes a ninth of its bucket's
// memory. The price of memory is the heat that a key needs to earn its place in a thin bucket.

#include <span>
#include <vector>

#include "stores/paged/cache/bucket_cache.h"
#include "stores/paged/format/heat.h"
#include "stores/paged/tree/bucket_builder.h"

namespace tallyfold::paged {

// For one thread.
class Thinner {
 public:
  explicit Thinner(const HeatScale& scale) : scale_(scale) {}

  // Heat is as at this position of the change log.
  void SetPosition(std::uint64_t position) { now_ = scale_.At(position); }

  // The least price at which the bucket should be thinned. Each of its `reads` counts as heat.
  float WorthOf(const Bucket& bucket, std::size_t reads);

  // Leaves each of these clean buckets with its delta, and the keys that are hotter than `price`.
  void Thin(std::span<const NodeId> ids, float price, const Nodes& nodes, BucketCache& cache);

 private:
  float HeatOf(std::string_view chain) const;
  // That of its hottest entry.
  float HeatOf(const Cell& cell) const;

  const HeatScale& scale_;
  Warmth now_ = 0;
  std::vector<float> heats_;
};

}  // namespace tallyfold::paged
