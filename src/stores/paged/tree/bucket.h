#pragma once

// A bucket holds the entries under one place, in hash order. Its body is what a page stores. In
// memory it is cut into cells by the next bits of hash, and keeps each cell's hash, so that a
// change hashes one cell again and not the whole bucket. It takes one of three forms:
//
//   whole   eight cells, which hold every entry
//   thin    a small cell for each hot key, and only the hashes of the cells around those
//   bare    no cell at all
//
// Any of them may have a delta, which is what has changed since its page was written. A thin
// bucket can be read, proved and changed within the cells that it holds, with no page.
//
// A bucket never changes once it is shared. A commit makes a new one, so readers, recent versions
// and a checkpoint each keep the one that they need without a lock.

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "merkle/sparse_tree.h"
#include "stores/paged/cache/block_pool.h"

namespace tallyfold::paged {

inline constexpr std::size_t kWholeCellDepth = 3;
inline constexpr std::size_t kWholeCellCount = 1 << kWholeCellDepth;
inline constexpr std::size_t kUsualCellKeys = 8;  // Only for reserving room.

// A key's spot is the eight bits of its hash that follow the bucket's place. A cell is a run of
// spots that share their first bits.
inline constexpr std::size_t kSpotBits = 8;
inline constexpr std::size_t kSpotCount = 1 << kSpotBits;

// The list of cells, the body and the delta follow this header, in the same block of memory.
struct Bucket {
  mutable std::atomic<std::uint32_t> references = 1;
  std::uint32_t entry_count : 26 = 0;  // Deleted and unheld ones too. A bare bucket does not know.
  std::uint32_t depth : 6 = 0;         // Of its place.
  std::uint32_t body_bytes = 0;
  std::uint16_t cells_bytes : 14 = 0;
  std::uint16_t whole : 1 = 0;
  std::uint16_t pooled : 1 = 0;
  std::uint16_t delta_bytes = 0;

  bool bare() const { return cells_bytes == 0; }
  std::string_view cells() const { return {reinterpret_cast<const char*>(this + 1), cells_bytes}; }
  // The entries of the cells that it holds.
  std::string_view body() const { return {cells().data() + cells_bytes, body_bytes}; }
  std::string_view delta() const { return {body().data() + body_bytes, delta_bytes}; }

  std::size_t SpotOf(std::uint64_t top) const { return (top << depth) >> (64 - kSpotBits); }
  // Whether it holds the cells of all these tops, which are ascending.
  bool Holds(std::span<const std::uint64_t> tops) const;

  std::size_t block_bytes() const {
    return sizeof(Bucket) + cells_bytes + body_bytes + delta_bytes;
  }
  // With its slot in the cache.
  std::size_t memory_bytes() const {
    return BlockPool::Footprint(block_bytes()) + (bare() ? 8 : 16);
  }
};
static_assert(sizeof(Bucket) == 16);

// Walks a bucket's cells from left to right. In the list each is a tag, then its hash unless it is
// empty, then the length of its entries if it is held.
class Cell {
 public:
  static constexpr int kShapeShift = 4;
  static constexpr std::uint8_t kHeldFlag = 1 << 6;

  // The first cell of a bucket that is not bare.
  explicit Cell(const Bucket& bucket)
      : next_(bucket.cells().data()), entries_(bucket.body().substr(0, 0)) {
    Read();
  }

  bool last() const { return end() == kSpotCount; }
  void Next() {
    first_ = end();
    Read();
  }
  // Goes on to the cell of this spot, which is not behind.
  Cell& Seek(std::size_t spot) {
    while (spot >= end()) Next();
    return *this;
  }

  std::size_t depth() const { return tag_ % (1 << kShapeShift); }  // Below the bucket's place.
  std::size_t first() const { return first_; }
  std::size_t end() const { return first_ + (kSpotCount >> depth()); }
  bool held() const { return (tag_ & kHeldFlag) != 0; }
  Subtree::Shape shape() const { return static_cast<Subtree::Shape>((tag_ >> kShapeShift) % 4); }
  const Hash& hash() const { return *hash_; }
  std::string_view entries() const { return entries_; }

 private:
  static constexpr Hash kZero{};

  void Read() {
    tag_ = static_cast<std::uint8_t>(*next_++);
    hash_ = &kZero;
    if (shape() != Subtree::Shape::kEmpty) {
      hash_ = reinterpret_cast<const Hash*>(std::exchange(next_, next_ + sizeof(Hash)));
    }
    std::uint32_t length = 0;
    if (held()) std::memcpy(&length, std::exchange(next_, next_ + sizeof(length)), sizeof(length));
    entries_ = {entries_.data() + entries_.size(), length};
  }

  const char* next_;
  std::size_t first_ = 0;
  std::uint8_t tag_ = 0;
  const Hash* hash_ = nullptr;
  std::string_view entries_;
};

// Appends the siblings on the way from the bucket's root down to the cell of `top`, and returns
// that cell.
Cell EnterCell(const Bucket& bucket, std::uint64_t top, std::vector<Subtree>& siblings);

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
      BlockPool::Free(const_cast<Bucket*>(bucket_), bucket_->block_bytes(), bucket_->pooled != 0);
    }
  }

  const Bucket* get() const { return bucket_; }
  const Bucket& operator*() const { return *bucket_; }
  const Bucket* operator->() const { return bucket_; }
  std::uint32_t use_count() const { return bucket_->references.load(std::memory_order_relaxed); }
  // No bucket has no delta.
  std::string_view delta() const { return bucket_ != nullptr ? bucket_->delta() : ""; }

  friend bool operator==(const BucketRef&, const BucketRef&) = default;
  friend bool operator==(const BucketRef& bucket, std::nullptr_t) {
    return bucket.get() == nullptr;
  }

 private:
  const Bucket* bucket_ = nullptr;
};

// A bucket does not keep its root, since the tree does.
struct HashedBucket {
  BucketRef bucket;
  Subtree root;
};

}  // namespace tallyfold::paged
