// The tree for loading and recovery.

#include <utility>

#include "base/check.h"
#include "stores/paged/format/chain.h"
#include "stores/paged/format/record.h"
#include "stores/paged/tree/bucket_builder.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {

NodeId Tree::Prepare(const Place& place) {
  const BothLocks locks(*this);
  return Reach(place, 0);
}

void Tree::Plant(NodeId id, const Subtree& root, PageAddress page) {
  const BothLocks locks(*this);
  nodes_.SetSubtree(nodes_[id], root);
  nodes_.SetPage(nodes_[id], page);
}

void Tree::Plant(NodeId id, const HashedBucket& bucket) {
  const BothLocks locks(*this);
  PutDirty(id, bucket);
}

Status Tree::Seal(const Tip& tip, std::uint64_t key_count) {
  const BothLocks locks(*this);
  tip_ = tip;
  key_count_ = key_count;
  TF_ASSIGN(const Nodes::Met met, nodes_.Rehash({&kRootNode, 1}, place_.depth));
  ForgetRestoring();
  if (!met.has_blank && (met.count == nodes_.size() || has_absent_regions_)) return {};
  return Error(Code::kCorrupt, "a checkpoint lacks some of its nodes");
}

void Tree::Replay(const Split& split) {
  const BothLocks locks(*this);
  Graft(split);
}

Status Tree::ExtendTier(const Place& place, Version version, std::uint64_t position,
                        std::uint64_t forget_before) {
  const BothLocks locks(*this);
  const NodeId id = NodeAt(place);
  if (!nodes_[id].inner) return Error(Code::kCorrupt, "a tier record names no inner node");
  ExtendChain(nodes_.MutableChain(nodes_[id]), position, LevelOf(OwnerOf(place), version),
              forget_before);
  MarkChanged(id);
  return {};
}

}  // namespace tallyfold::paged
