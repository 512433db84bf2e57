#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "stores/paged/bucket.h"
#include "stores/paged/nodes.h"

namespace tallyfold::paged {

// The buckets of one shard that are in memory. Every bucket has a count of its recent uses, cached
// or not, and the least used goes first: skewed traffic brings a stream of keys that are seen once,
// which would flush the hot ones out of a cache that went by recency. Not thread-safe.
class BucketCache {
 public:
  explicit BucketCache(Nodes& nodes) : nodes_(nodes) {}

  std::size_t size() const { return slots_.size(); }
  std::size_t memory_bytes() const { return memory_bytes_; }

  // Null if the bucket is not in memory.
  BucketRef Find(const Node& node) const {
    return node.link == 0 ? BucketRef() : slots_[node.link - 1].bucket;
  }
  // Between them these make a later Find quick.
  void PrefetchSlot(const Node& node) const {
    if (node.link != 0) __builtin_prefetch(&slots_[node.link - 1]);
  }
  void PrefetchBucket(const Node& node) const {
    if (node.link != 0) __builtin_prefetch(slots_[node.link - 1].bucket.get());
  }
  // The bucket must be in memory.
  std::size_t MemoryOf(const Node& node) const {
    return slots_[node.link - 1].bucket->memory_bytes();
  }
  bool Holds(const Node& node, const BucketRef& bucket) const {
    return !node.inner() && node.link != 0 && slots_[node.link - 1].bucket == bucket;
  }
  void Put(NodeId id, BucketRef bucket);
  BucketRef Remove(NodeId id);
  void CountUse(Node& node);

  // Evicts down to `limit_bytes`, as far as dirty buckets and those in use allow. The caller frees
  // what is added to `evicted` once it holds no lock.
  void Shrink(std::size_t limit_bytes, std::vector<BucketRef>& evicted);

 private:
  struct Slot {
    BucketRef bucket;
    NodeId node;
  };

  Nodes& nodes_;
  std::vector<Slot> slots_;
  std::size_t memory_bytes_ = 0;
  std::size_t next_slot_ = 0;
  std::uint64_t uses_ = 0;
  NodeId next_to_cool_ = 0;
};

}  // namespace tallyfold::paged
