#pragma once

// Hashes several subtrees together from the bottom up, with all the nodes of one depth in the
// lanes.
//
// Two neighbouring leaves fork at the depth where their key hashes first differ. The node there
// joins the subtree that ends at the one with the subtree that starts at the other, and then rises
// past empty siblings until it reaches a fork of its own. So sorting the forks by depth lists every
// node, with no search and next to no branch that depends on a hash.

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/check.h"
#include "merkle/sha256_lanes.h"
#include "merkle/sparse_tree.h"

namespace tallyfold {

// It keeps its memory from one Flush to the next. For one thread.
class Forest {
 public:
  // Enough to fill the lanes at nearly every depth, and few enough to stay in the cache.
  static constexpr std::size_t kGoodLeafCount = 4096;

  void Reserve(std::size_t leaf_count) { slots_.reserve(leaf_count + 1); }
  std::size_t leaf_count() const { return slots_.size(); }

  // Starts a subtree `depth` levels down, which is to have two leaves or more. Its root is in `out`
  // once Flush has returned.
  void Begin(std::size_t depth, Hash& out) {
    roots_.emplace_back(slots_.size(), &out);
    depth_ = static_cast<int>(depth);
  }
  // The leaves come in order, and are distinct. Both hashes must stay in place until Flush.
  void Add(const Hash& key_hash, const Hash& leaf_hash) {
    const auto index = static_cast<Index>(slots_.size());
    const int fork = index == roots_.back().first ? kNoFork : ForkTo(key_hash);
    // Filling it in place avoids a copy that would stall on the small stores before it.
    Slot& slot = slots_.emplace_back();
    slot.key_hash = &key_hash;
    slot.hash = &leaf_hash;
    slot.other_end = index;
    slot.fork = static_cast<std::int16_t>(fork);
    slot.root_depth = static_cast<std::int16_t>(depth_);
  }
  void Flush();

 private:
  using Index = std::uint32_t;
  static constexpr int kNoFork = -1;

  // One leaf. `hash` and `other_end` describe the largest subtree so far that starts or ends here.
  struct Slot {
    const Hash* key_hash;
    const Hash* hash;
    Index other_end;
    std::int16_t fork;  // From the leaf before it.
    std::int16_t root_depth;
  };

  // A subtree of two leaves or more, on its way up to the node at `parent_depth`.
  struct Rising {
    Index first;
    int parent_depth;
  };

  int ForkTo(const Hash& key_hash) const {
    const Hash& before = *slots_.back().key_hash;
    const int fork = static_cast<int>(SharedBits(before, key_hash));
    TF_CHECK(depth_ <= fork && before < key_hash);
    return fork;
  }
  // Lists them in forks_, deepest first, and returns their number.
  std::size_t SortForks();

  std::vector<Slot> slots_;
  std::vector<std::pair<Index, Hash*>> roots_;  // Each subtree's first slot, and its result.
  int depth_ = 0;                               // Of the last.

  // These never shrink.
  std::vector<Index> forks_;
  std::vector<Hash> nodes_;  // A subtree's hash lies at the index of its first leaf.
  std::vector<Rising> rising_;
  std::vector<NodeJob> jobs_;
};

}  // namespace tallyfold
