// The tree for loading and recovery.

#include <utility>

#include "base/check.h"
#include "stores/paged/format/chain.h"
#include "stores/paged/format/delta.h"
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

Status Tree::RestoreNodes(std::size_t node_count, std::string_view amendments,
                          std::string_view records) {
  const BothLocks locks(*this);
  nodes_.Grow(node_count);
  // The record that one amends may be in a file that has gone. A later slice then has the node.
  Reader amending(amendments);
  while (!amending.done()) {
    const std::uint64_t id = amending.ReadVarint();
    if (id >= nodes_.size() || nodes_[id].inner) {
      return Error(Code::kCorrupt, "a checkpoint amends a bucket that it does not have");
    }
    nodes_.SetSubtree(nodes_[id], ReadSubtree(amending));
    const std::string delta = WithRecords(cache_.DeltaOf(nodes_[id]), amending.ReadBytes());
    if (delta.size() > UINT16_MAX) return Error(Code::kCorrupt, "a delta is too long");
    cache_.PutBare(id, delta);
  }
  TF_TRY(amending.Finish("a checkpoint's amendments"));
  Reader reader(records);
  while (!reader.done()) {
    const std::uint64_t id = reader.ReadVarint();
    if (id >= nodes_.size()) return Error(Code::kCorrupt, "a checkpoint has a node too many");
    if (!nodes_[id].inner) cache_.Remove(id);
    const std::string_view delta = nodes_.Decode(id, reader);
    if (delta.size() > UINT16_MAX) return Error(Code::kCorrupt, "a delta is too long");
    if (!delta.empty()) cache_.PutBare(id, delta);
  }
  return reader.Finish("a checkpoint's nodes");
}

Status Tree::Seal(const Tip& tip, std::uint64_t key_count) {
  const BothLocks locks(*this);
  tip_ = tip;
  key_count_ = key_count;
  TF_ASSIGN(const std::size_t reached, nodes_.Rehash(kRootNode, place_.depth));
  bool whole = reached == nodes_.size();
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    if (nodes_.IsDirty(nodes_[id]) && !nodes_[id].has_cells) whole = false;
  }
  return whole ? Status() : Error(Code::kCorrupt, "a checkpoint lacks some of its nodes");
}

Status Tree::CountPages() {
  const BothLocks locks(*this);
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    if (!nodes_[id].inner) TF_TRY(pages_.Count(nodes_.PageOf(nodes_[id])));
  }
  return {};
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
