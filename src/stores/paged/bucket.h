#pragma once

// A bucket holds the entries under one place, in hash order. Its body is what a page stores. In
// memory it is cut into eight cells by the next three bits of hash, and keeps each cell's hash, so
// that a change hashes one cell again and not the whole bucket.
//
// A bucket never changes once it is shared. A commit makes a new one, so readers, recent versions
// and a checkpoint each keep the one that they need without a lock.

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "merkle/sparse_tree.h"
#include "stores/paged/block_pool.h"
#include "stores/paged/hash_plan.h"
#include "stores/paged/place.h"
#include "tallyfold/status.h"

namespace tallyfold::paged {

inline constexpr std::size_t kCellBits = 3;
inline constexpr std::size_t kCellCount = 1 << kCellBits;
inline constexpr std::size_t kUsualCellKeys = 8;  // Only for reserving room.

inline std::size_t CellOf(const Place& bucket, std::uint64_t top) {
  return (top << bucket.depth) >> (64 - kCellBits);
}

// The body follows this header, in the same block of memory.
struct Bucket {
  mutable std::atomic<std::uint32_t> references = 1;
  std::uint32_t entry_count = 0;  // Deleted ones too.
  BlockPool* pool = nullptr;
  std::array<std::uint32_t, kCellCount> cell_ends{};
  Subtree root;
  std::array<Subtree, kCellCount> cell_roots;

  std::string_view body() const {
    return {reinterpret_cast<const char*>(this + 1), cell_ends.back()};
  }
  std::string_view cell(std::size_t index) const {
    const std::size_t begin = index == 0 ? 0 : cell_ends[index - 1];
    return {body().data() + begin, cell_ends[index] - begin};
  }
  std::size_t block_bytes() const { return sizeof(Bucket) + body().size(); }
  // With its slot in the cache.
  std::size_t memory_bytes() const { return BlockPool::Footprint(block_bytes()) + 16; }
};

// A counted reference, which may be null. It must not outlive the bucket's pool.
class BucketRef {
 public:
  BucketRef() = default;
  // Takes over the count of a new bucket.
  explicit BucketRef(const Bucket* bucket) : bucket_(bucket) {}
  BucketRef(const BucketRef& other) : bucket_(other.bucket_) {
    if (bucket_ != nullptr) bucket_->references.fetch_add(1, std::memory_order_relaxed);
  }
  BucketRef(BucketRef&& other) noexcept : bucket_(std::exchange(other.bucket_, nullptr)) {}
  BucketRef& operator=(BucketRef other) noexcept {
    std::swap(bucket_, other.bucket_);
    return *this;
  }
  ~BucketRef() {
    if (bucket_ != nullptr && bucket_->references.fetch_sub(1, std::memory_order_acq_rel) == 1) {
      bucket_->pool->Free(const_cast<Bucket*>(bucket_), bucket_->block_bytes());
    }
  }

  const Bucket* get() const { return bucket_; }
  const Bucket& operator*() const { return *bucket_; }
  const Bucket* operator->() const { return bucket_; }
  std::uint32_t use_count() const { return bucket_->references.load(std::memory_order_relaxed); }

  friend bool operator==(const BucketRef&, const BucketRef&) = default;
  friend bool operator==(const BucketRef& bucket, std::nullptr_t) {
    return bucket.get() == nullptr;
  }

 private:
  const Bucket* bucket_ = nullptr;
};

// What a bucket needs beside its body.
struct BucketParts {
  std::uint32_t entry_count = 0;
  std::array<std::uint32_t, kCellCount> cell_ends{};
  std::array<HashPlan::Future, kCellCount> cell_roots;
};

// A new bucket whose hashes wait for a plan to run.
class PlannedBucket {
 public:
  PlannedBucket(BlockPool& pool, std::string_view body, const BucketParts& parts, HashPlan& plan);
  BucketRef Finish() &&;

 private:
  Bucket* bucket_;
  BucketRef owner_;
  std::array<HashPlan::Future, kCellCount> cell_roots_;
  HashPlan::Future root_;
};

struct BucketBody {
  Place place;
  std::string_view bytes;
  BlockPool* pool;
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
