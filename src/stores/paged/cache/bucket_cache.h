#pragma once

// The buckets of one shard that are in memory. Every dirty bucket is whole, and so are the others
// while they fit. Those that do not are made smaller, in a way that depends on the format:
//
//   released   packed: only the body, as PackBody gives it. That saves the read, and is hashed
//              again like a page. Clean buckets stay whole only as far as all the others could
//              still be held packed, except for a few that are in heavy use
//   draft      thin or bare: only the hot keys and the delta. Those take all the room that they
//              can use better than whole buckets would, except for a little
//
// Every bucket has a count of its recent uses, cached or not, and the least used goes first: skewed
// traffic brings a stream of keys that are seen once, which would flush the hot ones out of a cache
// that went by recency.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "stores/paged/cache/block_pool.h"
#include "stores/paged/cache/thin_cache.h"
#include "stores/paged/cache/thinning.h"
#include "stores/paged/tree/bucket.h"
#include "stores/paged/tree/nodes.h"
#include "stores/paged/tree/prefetch.h"

namespace tallyfold::paged {

// A whole bucket on its way to being packed. The work is done without the tree's lock.
struct Packing {
  NodeId node;
  BucketRef bucket;
  Subtree root;  // Set only by a checkpoint's capture.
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
  // Whether the buckets have outgrown the cache.
  bool outgrown() const { return !packed_.empty() || thin_.memory_bytes() > 0; }
  std::size_t memory_bytes() const { return whole_bytes_ + packed_bytes_ + thin_.memory_bytes(); }

  // Whole, thin or bare. Null if the bucket is packed or absent.
  const BucketRef& Find(const Node& node) const {
    if (IsWhole(node)) return whole_[node.slot()].bucket;
    return IsPacked(node) || node.form() == Node::Form::kAbsent ? none_ : thin_.Of(node);
  }
  // Empty unless the bucket is packed.
  std::string_view FindPacked(const Node& node) const {
    return IsPacked(node) ? packed_[node.slot()].bytes() : std::string_view();
  }
  // Between them these make a later Find or FindPacked quick.
  void PrefetchSlot(const Node& node) const {
    PrefetchLine(IsPacked(node) ? static_cast<const void*>(&packed_[node.slot()]) : &Find(node));
  }
  void PrefetchBucket(const Node& node) const {
    if (IsPacked(node)) return PrefetchMemory(FindPacked(node).data(), FindPacked(node).size());
    const bool has_cells = IsWhole(node) || node.form() == Node::Form::kThin;
    if (Find(node) != nullptr) PrefetchMemory(Find(node).get(), has_cells ? kUsualCellsBytes : 1);
  }
  bool Holds(const Node& node, const BucketRef& bucket) const {
    return !node.inner() && Find(node) == bucket;
  }
  // Replaces the bucket in any form. Null removes it.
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

  // The same as Shrink and Pack, for the draft format.
  std::vector<Thinning> ChooseToThin(const Budget& budget, Warmth now);
  void PutThinned(Thinning& thinning);
  std::size_t HotKeyRoom(std::size_t limit_bytes) const;
  // Moves a few buckets out of slabs that are partly empty. Buckets change size with every change,
  // and a slab serves only one size, so holes would otherwise take a third of the cache.
  void Gather(std::size_t node_count);
  // Entries that are no warmer than this are not worth their memory.
  Warmth Bar(Warmth now) const { return std::max(evicted_warmth_, LeastBar(now)); }

 private:
  static constexpr std::size_t kUsualCellsBytes = 320;

  static bool IsPacked(const Node& node) { return node.form() == Node::Form::kPacked; }
  static bool IsWhole(const Node& node) { return node.form() == Node::Form::kWhole; }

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

  // The least used of the next few slots that `eligible` accepts.
  template <typename Slot, typename Eligible>
  const Slot* Coldest(const std::vector<Slot>& slots, std::size_t& next, Eligible eligible) const;
  const WholeSlot* ColdestIdle();
  std::size_t BucketCount() const { return (nodes_.size() + 1) / 2; }
  std::size_t WholeLimit(const Budget& budget) const;
  Warmth LeastBar(Warmth now) const;

  Nodes& nodes_;
  BlockPool& pool_;
  std::vector<WholeSlot> whole_;
  std::vector<PackedSlot> packed_;
  ThinCache thin_{nodes_};
  const BucketRef none_;
  std::size_t whole_bytes_ = 0;
  std::size_t packed_bytes_ = 0;
  std::size_t next_whole_ = 0;
  std::size_t next_packed_ = 0;
  std::uint64_t uses_ = 0;
  NodeId next_to_cool_ = 0;
  NodeId next_to_gather_ = 0;
  // Running means: of the thin buckets that had to give way, and of the keys in whole ones.
  Warmth evicted_warmth_ = kNeverChanged;
  float usual_heat_ = 0;
};

}  // namespace tallyfold::paged
