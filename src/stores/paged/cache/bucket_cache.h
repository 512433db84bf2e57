#pragma once

// The buckets of one shard that are in memory. Every dirty bucket is whole, and so are the others
// while they fit. Those that do not are thin or bare: only the hot keys and the delta. These have a
// steady budget, and a bar that a key's warmth must pass. The bar rises while they are over that
// budget, and falls while they are under it. Whole buckets have the rest, and give way first.
//
// Every bucket has a count of its recent uses, cached or not, and the least used goes first: skewed
// traffic brings a stream of keys that are seen once, which would flush the hot ones out of a cache
// that went by recency.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "stores/paged/cache/block_pool.h"
#include "stores/paged/cache/thin_cache.h"
#include "stores/paged/cache/thinning.h"
#include "stores/paged/tree/bucket.h"
#include "stores/paged/tree/nodes.h"
#include "stores/paged/tree/prefetch.h"

namespace tallyfold::paged {

// Not thread-safe.
class BucketCache {
 public:
  BucketCache(Nodes& nodes, BlockPool& pool) : nodes_(nodes), pool_(pool) {}
  BucketCache(const BucketCache&) = delete;
  BucketCache& operator=(const BucketCache&) = delete;

  std::size_t whole_count() const { return whole_.size(); }
  // Whether the buckets have outgrown the cache.
  bool outgrown() const { return has_thinned_ || thin_.memory_bytes() > 0; }
  std::size_t memory_bytes() const { return whole_bytes_ + thin_.memory_bytes(); }

  // Whole, thin or bare. Null if the bucket is absent.
  const BucketRef& Find(const Node& node) const {
    if (IsWhole(node)) return whole_[node.slot()].bucket;
    return node.form() == Node::Form::kAbsent ? none_ : thin_.Of(node);
  }
  // Between them these make a later Find quick.
  void PrefetchSlot(const Node& node) const { PrefetchLine(&Find(node)); }
  void PrefetchBucket(const Node& node) const {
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
    std::size_t thin_bytes;  // The part of that which thin and bare buckets may take.
  };
  // A few buckets to make smaller. Returns none once the cache is within its budget, or as near as
  // dirty buckets and those in use allow.
  std::vector<Thinning> ChooseToThin(const Budget& budget, Warmth now);
  void PutThinned(Thinning& thinning);
  std::size_t HotKeyRoom(std::size_t thin_limit_bytes) const;
  // Moves a few buckets out of slabs that are partly empty. Buckets change size with every change,
  // and a slab serves only one size, so holes would otherwise take a third of the cache.
  void Gather(std::size_t node_count);
  // Entries that are no warmer than this are not worth their memory.
  Warmth Bar(Warmth now) const { return std::max(bar_, LeastBar(now)); }

 private:
  static constexpr std::size_t kUsualCellsBytes = 320;

  static bool IsWhole(const Node& node) { return node.form() == Node::Form::kWhole; }

  struct WholeSlot {
    BucketRef bucket;
    NodeId node;
  };

  // The least used of the next few clean buckets that nobody is using.
  const WholeSlot* ColdestIdle();
  std::size_t BucketCount() const { return (nodes_.size() + 1) / 2; }
  Warmth LeastBar(Warmth now) const;
  void RaiseBar(Warmth evicted);

  Nodes& nodes_;
  BlockPool& pool_;
  std::vector<WholeSlot> whole_;
  ThinCache thin_{nodes_};
  const BucketRef none_;
  std::size_t whole_bytes_ = 0;
  bool has_thinned_ = false;
  std::size_t next_whole_ = 0;
  std::uint64_t uses_ = 0;
  NodeId next_to_cool_ = 0;
  NodeId next_to_gather_ = 0;
  Warmth bar_ = kNeverChanged;
  float usual_heat_ = 0;  // A running mean, of the keys in whole buckets.
};

}  // namespace tallyfold::paged
