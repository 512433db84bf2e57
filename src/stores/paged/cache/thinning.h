#pragma once

// Drops the cold entries of buckets. A hot account then takes an eighth of its bucket's memory.

#include <cstddef>
#include <span>

#include "stores/paged/cache/block_pool.h"
#include "stores/paged/checkpoint/page_files.h"
#include "stores/paged/format/heat.h"
#include "stores/paged/tree/bucket.h"

namespace tallyfold::paged {

struct Thinning {
  NodeId node = 0;
  BucketRef bucket;  // Whole or thin.
  Warmth bar = 0;    // Entries that are warmer than this stay.

  BucketRef thinned;    // Thin, bare, or null if not even a delta is left.
  Warmth coldest = 0;   // Of the entries that stayed for their own sake.
  float mean_heat = 0;  // What the dropped entries had, over all that the bucket held.
};

// Sets the last three fields of each. Heat is as at `now`.
void ThinBuckets(std::span<Thinning> jobs, const HeatScale& scale, Warmth now, BlockPool& pool);

}  // namespace tallyfold::paged
