#pragma once

// The buckets of one shard that are in memory, in two forms:
//
//   whole    ready for use, with the hashes of its cells. Every dirty bucket is whole
//   packed   only its body, as PackBody gives it. It saves the read, and is hashed again like a
//   page
//
// Several packed buckets fit where one whole one does. So clean buckets stay whole only as far as
// all the others could still be held packed, except for a few that are in heavy use.
//
// Every bucket has a count of its recent uses, cached or not, and the least used goes first: skewed
// traffic brings a stream of keys that are seen once, which would flush the hot ones out of a cache
// that went by recency.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "stores/paged/block_pool.h"
#include "stores/paged/bucket.h"
#include "stores/paged/nodes.h"
#include "stores/paged/prefetch.h"

namespace tallyfold::paged {

// A whole bucket on its way to being packed. The work is done without the tree's lock.
struct Packing {
  NodeId node;
  BucketRef bucket;
  std::string packed;
};

// Not thread-safe.
class BucketCache {
 public:
  BucketCache(Nodes& nodes, BlockPool& pool) : nodes_(nodes), pool_(pool) {}
  BucketCache(const BucketCache&) = delete;
  BucketCache& operator=(const BucketCache&) = delete;
  ~BucketCache();

  std::size_t whole_count() const { return whole_.size(); }
  std::size_t packed_count() const { return packed_.size(); }
  std::size_t memory_bytes() const { return whole_bytes_ + packed_bytes_; }

  // Null unless the bucket is whole.
  BucketRef Find(const Node& node) const {
    return IsWhole(node) ? whole_[SlotOf(node)].bucket : BucketRef();
  }
  // Empty unless the bucket is packed.
  std::string_view FindPacked(const Node& node) const {
    return IsPacked(node) ? packed_[SlotOf(node)].bytes() : std::string_view();
  }
  // Between them these make a later Find or FindPacked quick.
  void PrefetchSlot(const Node& node) const {
    if (IsWhole(node)) PrefetchLine(&whole_[SlotOf(node)]);
    if (IsPacked(node)) PrefetchLine(&packed_[SlotOf(node)]);
  }
  void PrefetchBucket(const Node& node) const {
    if (IsWhole(node)) PrefetchLine(whole_[SlotOf(node)].bucket.get());
    if (IsPacked(node)) PrefetchMemory(FindPacked(node).data(), FindPacked(node).size());
  }
  // The bucket must be whole.
  std::size_t MemoryOf(const Node& node) const {
    return whole_[SlotOf(node)].bucket->memory_bytes();
  }
  bool Holds(const Node& node, const BucketRef& bucket) const {
    return !node.inner() && IsWhole(node) && whole_[SlotOf(node)].bucket == bucket;
  }
  // Replaces the bucket in either form.
  void Put(NodeId id, BucketRef bucket);
  void Remove(NodeId id);
  void CountUse(Node& node);
  // Whether it is used so much more than most that it will soon be needed again.
  bool IsHot(const Node& node) const;

  struct Budget {
    std::size_t limit_bytes;
    std::size_t dirty_bytes;
    std::uint64_t page_bytes;  // Of all the shard's buckets, as they are stored.
  };
  // Drops packed buckets, and returns a few whole ones to pack. Returns none once the cache is
  // within its budget, or as near as dirty buckets and those in use allow.
  std::vector<Packing> Shrink(const Budget& budget);
  // Does nothing if the bucket has changed since it was chosen.
  void Pack(const Packing& packing);
  // A bucket whose page was just written. Unless it is hot, it is packed if too many are whole.
  void Offer(const Packing& packing, const Budget& budget);

 private:
  // A bucket's link is one more than its slot, with this bit set if it is packed.
  static constexpr std::uint32_t kPackedBit = 1U << 31;
  static bool IsPacked(const Node& node) { return (node.link & kPackedBit) != 0; }
  static bool IsWhole(const Node& node) { return node.link != 0 && !IsPacked(node); }
  static std::size_t SlotOf(const Node& node) { return (node.link & ~kPackedBit) - 1; }

  struct WholeSlot {
    BucketRef bucket;
    NodeId node;
  };
  struct PackedSlot {
    char* block;  // From the pool.
    std::uint32_t size_bytes;
    NodeId node;

    std::string_view bytes() const { return {block, size_bytes}; }
    // Packed buckets stay for long, and grow as their keys gain history, so their slabs have holes.
    std::size_t memory_bytes() const {
      return BlockPool::Footprint(size_bytes) / 6 * 7 + sizeof(*this);
    }
  };

  template <typename Slot>
  Slot TakeSlot(std::vector<Slot>& slots, NodeId id);
  // The least used of the next few slots that `eligible` accepts.
  template <typename Slot, typename Eligible>
  const Slot* Coldest(const std::vector<Slot>& slots, std::size_t& next, Eligible eligible) const;
  const WholeSlot* ColdestIdle();
  std::size_t BucketCount() const { return (nodes_.size() + 1) / 2; }
  std::size_t WholeLimit(const Budget& budget) const;

  Nodes& nodes_;
  BlockPool& pool_;
  std::vector<WholeSlot> whole_;
  std::vector<PackedSlot> packed_;
  std::size_t whole_bytes_ = 0;
  std::size_t packed_bytes_ = 0;
  std::size_t next_whole_ = 0;
  std::size_t next_packed_ = 0;
  std::uint64_t uses_ = 0;
  NodeId next_to_cool_ = 0;
};

}  // namespace tallyfold::paged
