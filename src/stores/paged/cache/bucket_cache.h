#pragma once

// What one shard has of its buckets in memory: at most one record for each, which is a whole
// bucket, a thin one, or a bare delta. Every dirty bucket is whole. A delta never leaves, since it
// is held nowhere else in memory. Any change to the cache may move any record.

#include <cstdint>
#include <string>
#include <string_view>

#include "stores/paged/cache/slot_store.h"
#include "stores/paged/tree/bucket.h"
#include "stores/paged/tree/nodes.h"

namespace tallyfold::paged {

// A key in a thin bucket takes about this much, with the hashes beside its path.
inline constexpr std::size_t kThinKeyBytes = 256;

// Pins are numbered in turn, and the numbers come round again.
using Ticket = std::uint16_t;

// What the cache notes of a whole or a thin bucket. It lasts while the bucket has cells there.
struct Standing {
  // How far a dirty bucket is on its way to a page. Any change takes it back to the start.
  enum class Writing : std::uint8_t { kNo, kCaptured, kCopied };
  // Whether the files of hot keys have a good record of it, and if Tree::SaveAgain has passed it
  // since.
  enum class Saved : std::uint8_t { kNo, kLately, kLongAgo };

  Ticket ticket = 0;       // Of the newest pin that has wanted it.
  std::uint8_t reads = 0;  // By clients, lately.
  Writing writing : 2 = Writing::kNo;
  Saved saved : 2 = Saved::kNo;
  bool visiting : 1 = false;  // It waits to be judged.
};
static_assert(sizeof(Standing) == alignof(Bucket));

// Not thread-safe. The nodes that it is given are buckets.
class BucketCache {
 public:
  BucketCache(Nodes& nodes, ChunkPool& pool) : nodes_(nodes), slots_(pool) {}

  std::size_t memory_bytes() const { return slots_.memory_bytes(); }
  std::size_t whole_bytes() const { return whole_bytes_; }
  std::size_t whole_count() const { return whole_count_; }

  // Null unless it is whole or thin.
  const Bucket* Find(const Node& node) const {
    return node.has_cells ? &BucketAt(node.link) : nullptr;
  }
  std::string DeltaOf(const Node& node) const;
  // The node must have a record, and for the second, cells.
  std::size_t BytesOf(const Node& node) const { return slots_.Footprint(node.link); }
  Standing& StandingOf(const Node& node) { return StandingAt(node.link); }

  // Enough for a thin bucket, or the list of a whole one's cells.
  void Prefetch(const Node& node) const {
    constexpr std::size_t kUsualBytes = 384;
    if (node.link != 0) PrefetchMemory(slots_.At(node.link), std::min(BytesOf(node), kUsualBytes));
  }

  // For a walk over all of its entries, each of which would otherwise wait for the one before.
  void PrefetchAll(const Node& node) const {
    constexpr std::size_t kMostBytes = 4096;
    PrefetchMemory(slots_.At(node.link), std::min(BytesOf(node), kMostBytes));
  }

  // These replace any record. What they are given must lie outside the cache.
  void Put(NodeId id, const Bucket& bucket);
  void PutBare(NodeId id, std::string_view delta);
  void Patch(NodeId id, const BucketPatch& patch);
  // Leaves only the delta.
  void Strip(NodeId id);
  void Remove(NodeId id);
  // As SlotStore's.
  void Gather() { slots_.Gather(); }

 private:
  using DeltaLength = std::uint16_t;  // A bare record is this, and the delta.

  Standing& StandingAt(SlotStore::Link link) const {
    return *reinterpret_cast<Standing*>(slots_.At(link));
  }
  Bucket& BucketAt(SlotStore::Link link) const {
    return *reinterpret_cast<Bucket*>(slots_.At(link) + sizeof(Standing));
  }
  // Makes this new record, whose bucket is filled in, the node's.
  void Install(NodeId id, SlotStore::Link link);

  Nodes& nodes_;
  SlotStore slots_;
  std::size_t whole_bytes_ = 0;
  std::size_t whole_count_ = 0;
};

}  // namespace tallyfold::paged
