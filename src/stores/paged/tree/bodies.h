#pragma once

// Makes whole buckets from their bodies, and splits them.

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "stores/paged/cache/block_pool.h"
#include "stores/paged/format/place.h"
#include "stores/paged/tree/bucket.h"
#include "tallyfold/status.h"

namespace tallyfold::paged {

struct BucketBody {
  Place place;
  std::string_view bytes;
  BlockPool* pool;
  std::string_view delta;  // It is already part of the bytes.
};
// Decodes and hashes the bodies together. Entries out of order or out of place are kCorrupt.
Result<std::vector<HashedBucket>> MakeBuckets(std::span<const BucketBody> bodies);

// The outline that leaves no more than `bucket_keys` of this whole bucket's entries together.
std::string OutlineOfSplit(const Bucket& bucket, const Place& place, std::size_t bucket_keys);

struct PlacedBucket {
  Place place;
  HashedBucket hashed;
};
Result<std::vector<PlacedBucket>> SplitBucket(const Bucket& bucket, const Place& place,
                                              std::string_view outline, BlockPool& pool);

}  // namespace tallyfold::paged
