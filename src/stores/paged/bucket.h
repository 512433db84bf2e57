#pragma once

// A bucket holds the entries under one place, in hash order. Its body is what a page stores. In
// memory it is cut into eight cells by the next three bits of hash, and keeps each cell's hash, so
// that a change hashes one cell again and not the whole bucket.
//
// A bucket never changes once it is shared. A commit makes a new one, so readers, recent versions
// and a checkpoint each keep the one that they need without a lock.

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "merkle/sparse_tree.h"
#include "stores/paged/hash_plan.h"
#include "stores/paged/place.h"
#include "tallyfold/status.h"

namespace tallyfold::paged {

inline constexpr std::size_t kCellBits = 3;
inline constexpr std::size_t kCellCount = 1 << kCellBits;

inline std::size_t CellOf(const Place& bucket, std::uint64_t top) {
  return (top << bucket.depth) >> (64 - kCellBits);
}

struct Bucket {
  std::string body;
  std::array<std::uint32_t, kCellCount> cell_ends{};
  std::uint32_t entry_count = 0;  // Deleted ones too.
  std::array<Subtree, kCellCount> cell_roots;
  Subtree root;

  std::string_view cell(std::size_t index) const {
    const std::size_t begin = index == 0 ? 0 : cell_ends[index - 1];
    return {body.data() + begin, cell_ends[index] - begin};
  }
  // With the shared count and the allocator's headers.
  std::size_t memory_bytes() const { return sizeof(Bucket) + body.size() + 64; }
};
using BucketRef = std::shared_ptr<const Bucket>;

// A new bucket whose hashes wait for a plan to run.
struct PlannedBucket {
  std::shared_ptr<Bucket> bucket = std::make_shared<Bucket>();
  std::array<HashPlan::Future, kCellCount> cells;
  HashPlan::Future root;

  void JoinCells(HashPlan& plan);
  BucketRef Finish(const HashPlan& plan) &&;
};

struct BucketBody {
  Place place;
  std::string_view bytes;
};
// Decodes and hashes the bodies together. Entries out of order or out of place are kCorrupt.
Result<std::vector<BucketRef>> MakeBuckets(std::span<const BucketBody> bodies);

// The outline that leaves no more than `bucket_keys` of this bucket's entries together.
std::string OutlineOfSplit(const Bucket& bucket, const Place& place, std::size_t bucket_keys);

struct PlacedBucket {
  Place place;
  BucketRef bucket;
};
Result<std::vector<PlacedBucket>> SplitBucket(const Bucket& bucket, const Place& place,
                                              std::string_view outline);

}  // namespace tallyfold::paged
