// The nodes' part in regions: which lie under one's root, and which regions are absent.

#include <algorithm>
#include <utility>

#include "stores/paged/tree/nodes.h"

namespace tallyfold::paged {

void Nodes::StartRegions(std::size_t depth) {
  region_depth_ = depth;
  std::vector<NodeId> level{kRootNode};
  for (std::size_t above = kShardBits; above < depth; ++above) {
    for (const NodeId id : std::exchange(level, {})) {
      const Node& node = nodes_[id];
      if (!node.inner) continue;
      SetChildrenUpper(node, true);
      for (const bool right : {false, true}) level.push_back(node.child(right));
    }
  }
}

void Nodes::SetChildrenUpper(const Node& inner, bool upper) {
  const std::size_t pair = inner.link / 2;
  if (pair >= upper_.size()) upper_.resize(pair + 1);
  upper_[pair] = upper;
}

void Nodes::AppendDescendants(NodeId id, std::vector<NodeId>& ids) const {
  for (std::size_t next = ids.size();; id = ids[next++]) {
    if (const Node& node = nodes_[id]; node.inner) {
      PrefetchLine(&nodes_[node.link]);
      for (const bool right : {false, true}) ids.push_back(node.child(right));
    }
    if (next == ids.size()) return;
  }
}

void Nodes::SetAbsent(NodeId root, bool absent) {
  if (IsAbsent(root) == absent) return;
  if (root >= absent_.size()) absent_.resize(size());
  absent_[root] = absent;
  absent ? ++absent_count_ : --absent_count_;
}

// All the tops go down a level together, so that their cache misses overlap.
std::vector<NodeId> Nodes::AbsentAbove(std::span<const std::uint64_t> tops) const {
  std::vector<NodeId> ids(tops.size(), kRootNode);
  for (std::size_t depth = kShardBits; depth < region_depth_; ++depth) {
    for (std::size_t i = 0; i < ids.size(); ++i) {
      const Node& node = nodes_[ids[i]];
      if (!node.inner) continue;
      ids[i] = node.child(Place::Of(0, depth).GoesRight(tops[i]));
      PrefetchLine(&nodes_[ids[i]]);
    }
  }
  std::erase_if(ids, [this](NodeId id) { return !IsAbsent(id); });
  return ids;
}

bool Nodes::EndAbsence(std::span<const NodeId> roots) {
  const auto subtree_of = [this](NodeId root) { return SubtreeOf(nodes_[root]); };
  std::vector<Subtree> wanted(roots.size());
  std::ranges::transform(roots, wanted.begin(), subtree_of);
  for (const NodeId root : roots) SetAbsent(root, false);
  const Result<Met> met = Rehash(roots, region_depth_);
  if (met.ok() && !met->has_blank && std::ranges::equal(roots, wanted, {}, subtree_of)) return true;
  for (std::size_t i = 0; i < roots.size(); ++i) {
    SetSubtree(nodes_[roots[i]], wanted[i]);
    SetAbsent(roots[i], true);
  }
  return false;
}

}  // namespace tallyfold::paged
