#pragma once

// Makes whole buckets from their bodies, splits them, and takes changes out of them again.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "stores/paged/format/page_entries.h"
#include "stores/paged/format/place.h"
#include "stores/paged/tree/bucket.h"
#include "tallyfold/status.h"

namespace tallyfold::paged {

// Decodes and hashes the bodies together. Entries out of order or out of place are kCorrupt.
Result<std::vector<HashedBucket>> MakeBuckets(std::span<const BucketBody> bodies);

// The outline that leaves no more than `bucket_keys` of this whole bucket's entries together.
std::string OutlineOfSplit(const Bucket& bucket, const Place& place, std::size_t bucket_keys);

struct PlacedBucket {
  Place place;
  HashedBucket hashed;
};

Result<std::vector<PlacedBucket>> SplitBucket(const Bucket& bucket, const Place& place,
                                              std::string_view outline);

// A whole bucket without its delta, and without the keys that were deleted before this position.
// It is null if there are none of those.
BucketRef WithoutForgotten(const Bucket& bucket, std::uint64_t forget_before);

// The bucket with these entries put back, and this delta. It is null unless it holds their cells.
// They lie end to end in any order, and the first of each key counts. A deleted one with no history
// stands for none.
BucketRef WithOldEntries(const Bucket& bucket, std::string_view old_entries,
                         std::string_view delta = {});

}  // namespace tallyfold::paged
