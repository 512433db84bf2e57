#pragma once

// Plans what a version does to the nodes above its buckets.

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "stores/paged/tree/bodies.h"
#include "stores/paged/tree/nodes.h"
#include "stores/paged/tree/rewrite.h"

namespace tallyfold::paged {

// A node on the way to a changed bucket. Publishing swaps the node's hash with the edit's, after
// which the edits undo the version.
struct Edit {
  static constexpr std::uint32_t kUntouched = 0;
  enum class Kind : std::uint8_t { kBucket, kHashed, kUnhashed };  // The last has nothing to swap.

  Subtree subtree;
  Kind kind = Kind::kBucket;
  NodeId node = kRootNode;
  std::array<std::uint32_t, 2> children{kUntouched, kUntouched};  // Indexes of edits.
};

struct Split {
  Place place;
  std::uint64_t position;
  std::vector<PlacedBucket> parts;
};

// A version that is planned and not yet published.
struct Revision {
  struct Tier {
    Place place;
    NodeId node;
    std::size_t chain_end = 0;  // In tier_chains.
  };

  Rewritten rewritten;
  std::vector<Split> splits;  // In the order of their buckets.
  std::vector<Edit> edits;    // Level by level, from the root.
  std::vector<Tier> tiers;
  std::string tier_chains;
  Subtree root;
  bool can_undo = false;  // It needs the old entries for that.
};

// Sets the revision's edits and root from its buckets. With a frame, it logs the tiers too.
void PlanNodes(const Nodes& nodes, std::span<const Target> targets, FrameWriter* frame,
               Revision& revision);

}  // namespace tallyfold::paged
