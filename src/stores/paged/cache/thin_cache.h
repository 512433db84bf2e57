#pragma once

// The thin and the bare buckets of one shard. A bare bucket never leaves, since its delta is held
// nowhere else in memory. Thin ones lose their coldest entries when room is needed.

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "stores/paged/format/heat.h"
#include "stores/paged/tree/bucket.h"
#include "stores/paged/tree/nodes.h"
#include "stores/paged/tree/prefetch.h"

namespace tallyfold::paged {

// Not thread-safe.
class ThinCache {
 public:
  explicit ThinCache(Nodes& nodes) : nodes_(nodes) {}

  std::size_t memory_bytes() const { return memory_bytes_; }

  // The node's bucket must be thin or bare.
  const BucketRef& Of(const Node& node) const {
    return node.form() == Node::Form::kThin ? thin_[node.slot()].bucket : bare_[node.slot()];
  }
  BucketRef& Of(const Node& node) { return const_cast<BucketRef&>(std::as_const(*this).Of(node)); }
  // The node must have no bucket in memory. The warmth is that of its coldest key, or less.
  void Add(NodeId id, BucketRef bucket, Warmth warmth);
  // The node's bucket and this one must both be thin.
  void Replace(const Node& node, BucketRef bucket);
  void Remove(Node& node);

  struct Slot {
    BucketRef bucket;
    NodeId node;
    Warmth warmth;
  };
  // The coldest of the next few thin buckets, or null if there are none.
  const Slot* Coldest();

 private:
  Nodes& nodes_;
  std::vector<Slot> thin_;
  std::size_t next_thin_ = 0;
  // Most buckets of a large state are bare, so their slots do not name the node, and never move.
  std::vector<BucketRef> bare_;
  std::vector<std::uint32_t> free_bare_slots_;
  std::size_t memory_bytes_ = 0;
};

}  // namespace tallyfold::paged
