#pragma once

// Decides what stays in a shard's cache. Nothing leaves while there is room. After that, memory has
// one price, for whole buckets and hot keys alike:
//
//   visitors    A bucket that was just read or written waits in a queue, and is then thinned at
//               that price. Skewed traffic brings a stream of keys that are seen once, which would
//               flush the hot ones out of a cache that went by recency.
//   residents   When that frees too little, a sweep takes the next sample of the other buckets, and
//               thins the few that are worth least. What those were worth is the price.
//
// Dirty buckets and pinned ones are left alone.

#include <deque>
#include <memory>
#include <vector>

#include "stores/paged/cache/bucket_cache.h"
#include "stores/paged/cache/thinning.h"

namespace tallyfold::paged {

// While it is held, no bucket that was pinned with it, or with a later one, is thinned. It may
// outlive the cache.
using CachePin = std::shared_ptr<const Ticket>;

// Not thread-safe.
class Evictor {
 public:
  Evictor(const Nodes& nodes, BucketCache& cache, const HeatScale& scale)
      : nodes_(nodes), cache_(cache), thinner_(scale) {}

  CachePin NewPin();
  // These take a bucket that has cells.
  void Pin(const Node& node, const CachePin& pin);
  void AddVisitor(NodeId id, std::size_t limit_bytes);
  // After the tree has lost its last nodes.
  void ForgetDroppedNodes();

  // Thins a few buckets. Returns false once the cache is within its limit, or as near as dirty and
  // pinned buckets allow. `position` is the end of the change log.
  bool ThinSome(std::size_t limit_bytes, std::uint64_t position);

  bool has_thinned() const { return has_thinned_; }

 private:
  struct Visitor {
    NodeId id;
    std::uint32_t bytes;
    std::uint64_t pins_before;  // How many had been made when it came.
  };

  void ForgetEndedPins();
  // Its index among pins_, or more than any if it has ended.
  std::size_t IndexOf(Ticket ticket) const { return static_cast<Ticket>(ticket - ended_pins_); }
  bool CanThin(const Node& node);
  // That of chosen_[index]. It fetches a later one meanwhile.
  float WorthOfChosen(std::size_t index);
  // These return false if they found no bucket to consider.
  bool JudgeVisitors(std::size_t spared_bytes, float price);
  bool Sweep(std::size_t limit_bytes);

  const Nodes& nodes_;
  BucketCache& cache_;
  Thinner thinner_;

  std::deque<std::weak_ptr<const Ticket>> pins_;  // From the oldest that is held.
  std::uint64_t ended_pins_ = 1;                  // A new bucket has the ticket of the first.

  std::deque<Visitor> visitors_;
  std::size_t visitor_bytes_ = 0;
  NodeId next_to_sweep_ = 0;
  std::size_t rounds_until_sweep_ = 0;
  float price_ = 0;
  bool has_thinned_ = false;
  std::vector<NodeId> chosen_;
};

}  // namespace tallyfold::paged
