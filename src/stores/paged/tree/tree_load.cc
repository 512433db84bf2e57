// The tree for loading and recovery.

#include <utility>

#include "base/check.h"
#include "stores/paged/format/chain.h"
#include "stores/paged/format/record.h"
#include "stores/paged/tree/bucket_builder.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {

NodeId Tree::Prepare(const Place& place) {
  const std::lock_guard lock(mutex_);
  return Reach(place, 0);
}

void Tree::Plant(NodeId id, HashedBucket bucket, PageAddress page) {
  const std::lock_guard lock(mutex_);
  nodes_[id].subtree = bucket.root;
  if (page == PageAddress{}) return SetDirty(id, std::move(bucket.bucket));
  nodes_[id].location = page.word;
}

Status Tree::RestoreNodes(std::size_t node_count, std::string_view encoded) {
  const std::lock_guard lock(mutex_);
  nodes_.Grow(node_count);
  Reader reader(encoded);
  while (!reader.done()) {
    const std::uint64_t id = reader.ReadVarint();
    if (id >= nodes_.size()) return Error(Code::kCorrupt, "a checkpoint has a node too many");
    if (!nodes_[id].inner()) cache_.Remove(id);
    const std::string_view delta = nodes_.Decode(id, reader);
    if (delta.size() > UINT16_MAX) return Error(Code::kCorrupt, "a delta is too long");
    if (!delta.empty()) cache_.Put(id, MakeBareBucket(pool_, delta));
  }
  return reader.Finish("a checkpoint's nodes");
}

Status Tree::Seal(const Tip& tip, std::uint64_t key_count) {
  const std::lock_guard lock(mutex_);
  tip_ = tip;
  key_count_ = key_count;
  TF_ASSIGN(const std::size_t reached, nodes_.Rehash(kRootNode));
  bool whole = reached == nodes_.size();
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    if (nodes_[id].dirty() && nodes_[id].form() != Node::Form::kWhole) whole = false;
  }
  return whole ? Status() : Error(Code::kCorrupt, "a checkpoint lacks some of its nodes");
}

Status Tree::CountPages() {
  const std::lock_guard lock(mutex_);
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    if (!nodes_[id].inner()) TF_TRY(pages_.Count(nodes_[id].page()));
  }
  return {};
}

void Tree::Split(Revision::Split split) {
  const std::lock_guard lock(mutex_);
  Graft(std::move(split));
}

Status Tree::ExtendTier(const Place& place, Version version, std::uint64_t position,
                        std::uint64_t horizon) {
  const std::lock_guard lock(mutex_);
  const NodeId id = NodeAt(place);
  if (!nodes_[id].inner()) return Error(Code::kCorrupt, "a tier record names no inner node");
  ExtendChain(nodes_.MutableChain(nodes_[id]), position, LevelOf(OwnerOf(place), version), horizon);
  MarkChanged(id);
  return {};
}

void Tree::ForgetRecent() {
  const std::lock_guard lock(mutex_);
  recent_.clear();
  recent_bytes_ = 0;
}

}  // namespace tallyfold::paged
