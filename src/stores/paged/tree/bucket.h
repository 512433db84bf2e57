#pragma once

// A bucket holds the entries under one place, in hash order. Its body is what a page stores. In
// memory it is cut into cells by the next bits of hash, and keeps each cell's hash, so that a
// change hashes one cell again and not the whole bucket. It takes one of two forms:
//
//   whole   eight cells, which hold every entry
//   thin    a small cell for each key that is wanted, and only the hashes of the cells around those
//
// Either has the bucket's delta, which is what has changed since its page was written. A thin
// bucket can be read, proved and changed within the cells that it holds, with no page.
//
// A hot key's entry is in the delta too, all but its key. If that entry is the whole body, the
// delta is stored with a gap in place of those bytes, after two bytes that say where the gap is.

#include <bitset>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "merkle/sparse_tree.h"
#include "stores/paged/tree/prefetch.h"

namespace tallyfold::paged {

inline constexpr std::size_t kWholeCellDepth = 3;
inline constexpr std::size_t kWholeCellCount = 1 << kWholeCellDepth;

// A key's spot is the eight bits of its hash that follow the bucket's place. A cell is a run of
// spots that share their first bits.
inline constexpr std::size_t kSpotBits = 8;
inline constexpr std::size_t kSpotCount = 1 << kSpotBits;
using Spots = std::bitset<kSpotCount>;

inline std::size_t SpotOf(std::uint64_t top, std::size_t bucket_depth) {
  return (top << bucket_depth) >> (64 - kSpotBits);
}

// The spots of the cell that starts at `first`, `depth` levels into its bucket.
const Spots& SpotsOfCell(std::size_t first, std::size_t depth);

// The list of cells, the body and the delta follow this header, in the same block of memory.
struct Bucket {
  std::uint32_t entry_count : 25 = 0;  // Deleted and unheld ones too.
  std::uint32_t depth : 6 = 0;         // Of its place.
  std::uint32_t whole : 1 = 0;
  std::uint32_t body_bytes = 0;
  std::uint16_t cells_bytes : 15 = 0;
  std::uint16_t delta_has_gap : 1 = 0;
  std::uint16_t delta_bytes = 0;  // As it is stored.

  std::string_view cells() const { return {reinterpret_cast<const char*>(this + 1), cells_bytes}; }
  // The entries of the cells that it holds.
  std::string_view body() const { return {cells().data() + cells_bytes, body_bytes}; }
  std::string_view stored_delta() const { return {body().data() + body_bytes, delta_bytes}; }
  std::size_t MostDeltaBytes() const { return delta_bytes + (delta_has_gap != 0 ? body_bytes : 0); }
  void AppendDelta(std::string& out) const;
  std::string Delta() const;
  std::size_t size_bytes() const { return sizeof(Bucket) + cells_bytes + body_bytes + delta_bytes; }

  Spots HeldSpots() const;
};

// A delta on its way into a bucket.
class StoredDelta {
 public:
  // `lone_entries` is the bucket's body if that is one cell's, and otherwise empty.
  StoredDelta(std::string_view delta, std::string_view lone_entries);

  void Describe(Bucket& header) const;
  void CopyTo(char* out) const;

 private:
  std::string_view delta_;
  std::size_t gap_offset_ = 0;
  std::size_t gap_bytes_ = 0;
};

// Enough for the list of a whole bucket's cells. The bucket need not be there any more.
inline void PrefetchCells(const Bucket* bucket) {
  constexpr std::size_t kUsualBytes = 320;
  PrefetchMemory(bucket, kUsualBytes);
}

// A bucket outside the cache, which never changes. It may be null.
using BucketRef = std::shared_ptr<const Bucket>;

// Leaves all but the header to be filled in.
std::shared_ptr<Bucket> NewBucket(const Bucket& header);
BucketRef CopyBucket(const Bucket& bucket);
// With no delta. It is null unless the list covers a bucket, and its lengths the body.
BucketRef ThinBucketOf(std::size_t depth, std::uint64_t entry_count, std::string_view cells,
                       std::string_view body);

// A bucket does not keep its root, since the tree does.
struct HashedBucket {
  BucketRef bucket;
  Subtree root;
};

// Walks a bucket's cells from left to right. In the list each is a tag, then its hash unless it is
// both empty and unheld, then the length of its entries if it is held. So no change to a key moves
// anything in the list.
//
// Most thin buckets hold one cell, which is called lone, and is only a tag. Its entries are all of
// the body. Its hash is never needed: every change replaces it, and every proof ends inside it.
class Cell {
 public:
  using Length = std::uint32_t;

  enum class Holding : std::uint8_t { kNone, kHeld, kLone };

  static std::uint8_t TagOf(std::size_t depth, Subtree::Shape shape, Holding holding) {
    return depth | static_cast<int>(shape) << kShapeShift |
           static_cast<int>(holding) << kHoldingShift;
  }
  static std::size_t DepthOf(std::uint8_t tag) { return tag % (1 << kShapeShift); }
  static Subtree::Shape ShapeOf(std::uint8_t tag) {
    return static_cast<Subtree::Shape>((tag >> kShapeShift) % 4);
  }
  static Holding HoldingOf(std::uint8_t tag) { return static_cast<Holding>(tag >> kHoldingShift); }
  static bool HasHash(std::uint8_t tag) {
    return tag >> kShapeShift != 0 && HoldingOf(tag) != Holding::kLone;
  }
  static bool HasLength(std::uint8_t tag) { return HoldingOf(tag) == Holding::kHeld; }

  // The first cell.
  explicit Cell(const Bucket& bucket)
      : next_(bucket.cells().data()),
        entries_(bucket.body().substr(0, 0)),
        body_bytes_(bucket.body_bytes) {
    Read();
  }
  static Cell Of(const Bucket& bucket, std::uint64_t top) {
    Cell cell(bucket);
    cell.Seek(SpotOf(top, bucket.depth));
    return cell;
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

  std::size_t depth() const { return DepthOf(tag_); }  // Below the bucket's place.
  std::size_t first() const { return first_; }
  std::size_t end() const { return first_ + (kSpotCount >> depth()); }
  bool held() const { return HoldingOf(tag_) != Holding::kNone; }
  bool lone() const { return HoldingOf(tag_) == Holding::kLone; }
  const char* place_in_list() const { return start_; }
  Subtree::Shape shape() const { return ShapeOf(tag_); }
  const Hash& hash() const { return *hash_; }  // It means nothing if the cell is lone.
  std::string_view entries() const { return entries_; }

 private:
  static constexpr int kShapeShift = 4;
  static constexpr int kHoldingShift = 6;
  static constexpr Hash kZero{};

  void Read() {
    start_ = next_++;
    tag_ = static_cast<std::uint8_t>(*start_);
    hash_ = &kZero;
    if (HasHash(tag_)) {
      hash_ = reinterpret_cast<const Hash*>(std::exchange(next_, next_ + sizeof(Hash)));
    }
    Length length = lone() ? body_bytes_ : 0;
    if (HasLength(tag_)) {
      std::memcpy(&length, std::exchange(next_, next_ + sizeof(length)), sizeof(length));
    }
    entries_ = {entries_.data() + entries_.size(), length};
  }

  const char* start_ = nullptr;
  const char* next_;
  std::size_t first_ = 0;
  std::uint8_t tag_ = 0;
  const Hash* hash_ = nullptr;
  std::string_view entries_;
  Length body_bytes_;
};

// Appends the siblings on the way from the bucket's root down to the cell of `top`, and returns
// that cell, which must be held.
Cell EnterCell(const Bucket& bucket, std::uint64_t top, std::vector<Subtree>& siblings);

// New entries for one held cell.
struct CellPatch {
  // Says which cell it is for.
  void Aim(const Bucket& bucket, const Cell& cell) {
    list_offset = cell.place_in_list() - bucket.cells().data();
    body_offset = cell.entries().data() - bucket.body().data();
    old_bytes = cell.entries().size();
    depth = cell.depth();
  }

  Subtree subtree;
  std::uint8_t depth = 0;
  std::uint16_t list_offset = 0;
  std::uint32_t body_offset = 0;
  Cell::Length old_bytes = 0;
  Cell::Length new_bytes = 0;
};

// A change to a bucket, which can be made where the bucket lies.
struct BucketPatch {
  std::span<const CellPatch> cells;  // From left to right.
  std::string_view entries;          // The new ones of those cells, end to end.
  std::string_view delta;
  std::size_t entry_count = 0;

  StoredDelta DeltaAfter(const Bucket& old) const;
  Bucket HeaderAfter(const Bucket& old) const;
  // `to` has room for the result. It is either `old` itself, or clear of it.
  void Apply(const Bucket& old, Bucket& to) const;
  BucketRef ApplyToCopy(const Bucket& old) const;
};

}  // namespace tallyfold::paged
