// The tree for the writer: planning a version, and publishing it.

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "stores/paged/tree/hash_plan.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {
namespace {

// Committed versions stay recent within both of these.
constexpr std::size_t kRecentVersions = 64;
constexpr std::size_t kMemoryPerRecentByte = 32;
// Past this even uncommitted ones go, and reads at the commit point rewind through the log.
constexpr std::size_t kMemoryPerUncommittedByte = 3;

}  // namespace

// Walks the touched part of the tree, and plans each new hash after those of its children.
class Tree::Planner {
 public:
  Planner(const Nodes& nodes, std::span<BucketHandle> handles, Revision& revision)
      : nodes_(nodes), handles_(handles), revision_(revision), plan_(handles.size()) {}

  void Run(const Place& root) {
    futures_.reserve(revision_.edits.capacity());
    Visit(kRootNode, root);
    for (const Revision::Tier& tier : revision_.tiers) {
      PrefetchLine(nodes_.ChainOf(nodes_[tier.node]).data());
    }
    plan_.Run();
    for (Revision::Tier& tier : revision_.tiers) tier.chain = nodes_.ChainOf(nodes_[tier.node]);
    for (std::size_t i = 0; i < futures_.size(); ++i) {
      revision_.edits[i].subtree = futures_[i].Get();
    }
  }

 private:
  static constexpr std::size_t kLookAhead = 32;

  // Rewriting the buckets has pushed the nodes out of the processor's cache. Fetching the next
  // few paths side by side is several times faster than meeting each node in turn.
  void PrefetchPaths() {
    const std::size_t end = std::min(handles_.size(), next_ + 1 + kLookAhead);
    tops_.clear();
    for (std::size_t i = next_ + 1; i < end; ++i) {
      tops_.push_back(handles_[i].place.bits);
    }
    nodes_.FindBuckets(tops_);
  }

  // The next bucket lies under `place`. The node's edit comes last. Edits are filled in where they
  // lie, since a copy would stall on the small stores before it.
  HashPlan::Future Visit(NodeId id, const Place& place) {
    const Node& node = nodes_[id];
    if (!node.inner()) {
      if (next_ % kLookAhead == 0) PrefetchPaths();
      const HashPlan::Future root = HashPlan::Known(revision_.buckets[next_].root);
      AddEdit(id, root).old_bucket = std::move(handles_[next_++].bucket);
      return root;
    }
    if (IsTier(place)) {
      nodes_.PrefetchChain(node);
      revision_.tiers.push_back({id, place, node.subtree});
    }
    const auto visit_child = [&](bool right, std::uint32_t& edit_index) {
      const Place below = place.Child(right);
      if (next_ == handles_.size() || handles_[next_].place.bits > below.last()) {
        return HashPlan::Known(nodes_[node.child(right)].subtree);
      }
      const HashPlan::Future child = Visit(node.child(right), below);
      edit_index = revision_.edits.size() - 1;
      return child;
    };
    std::uint32_t left_edit = Revision::kUntouched;
    std::uint32_t right_edit = Revision::kUntouched;
    const HashPlan::Future left = visit_child(false, left_edit);
    const HashPlan::Future joined = plan_.Join(left, visit_child(true, right_edit));
    AddEdit(id, joined).children = {left_edit, right_edit};
    return joined;
  }

  Revision::Edit& AddEdit(NodeId id, HashPlan::Future subtree) {
    futures_.emplace_back(subtree.hash, subtree.rank);
    Revision::Edit& edit = revision_.edits.emplace_back();
    edit.node = id;
    return edit;
  }

  const Nodes& nodes_;
  const std::span<BucketHandle> handles_;
  Revision& revision_;
  HashPlan plan_;
  std::vector<HashPlan::Future> futures_;  // One for each edit.
  std::size_t next_ = 0;
  std::vector<std::uint64_t> tops_;
};

Revision Tree::Plan(std::span<BucketHandle> handles, std::vector<HashedBucket> buckets) const {
  Revision revision{.buckets = std::move(buckets), .root = nodes_[kRootNode].subtree};
  if (handles.empty()) return revision;
  // Paths share their tops, and part ways where there are as many nodes as paths.
  const std::size_t lone_levels = std::bit_width(nodes_.size() / handles.size());
  revision.edits.reserve(handles.size() * (lone_levels + 1));
  revision.tiers.reserve(2 * handles.size());
  Planner(nodes_, handles, revision).Run(place_);
  revision.root = revision.edits.back().subtree;
  return revision;
}

void Tree::Publish(Revision revision, const Tip& tip, Version committed) {
  // These are freed after the lock is released.
  std::vector<Undo> expired;
  Undo undo{
      .version = tip.version, .edits = std::move(revision.edits), .memory_bytes = sizeof(Undo)};
  undo.memory_bytes += undo.edits.capacity() * sizeof(Revision::Edit);

  for (const HashedBucket& next : revision.buckets) __builtin_prefetch(next.bucket.get());
  for (const Revision::Edit& edit : undo.edits) __builtin_prefetch(edit.old_bucket.get());

  std::unique_lock lock(mutex_);
  auto next_bucket = revision.buckets.begin();
  for (Revision::Edit& edit : undo.edits) {
    Node& node = nodes_[edit.node];
    std::swap(node.subtree, edit.subtree);
    if (edit.old_bucket == nullptr) continue;
    undo.memory_bytes += edit.old_bucket->memory_bytes();
    if (edit.old_bucket->whole == 0) {
      edit.old_page = node.page();
      if (undo.files == nullptr) undo.files = pages_.table();
    }
    BucketRef bucket = std::move(next_bucket++->bucket);
    if (bucket->whole != 0 && bucket->delta_bytes == 0) {
      Vacate(node);
      SetDirty(edit.node, std::move(bucket));
    } else {
      if (!node.changed) ++changed_buckets_;
      cache_.Put(edit.node, std::move(bucket));
      MarkChanged(edit.node);
    }
    cache_.CountUse(node);
  }
  for (Revision::Tier& tier : revision.tiers) {
    nodes_.MutableChain(nodes_[tier.node]).swap(tier.chain);
    MarkChanged(tier.node);
  }
  for (Revision::Split& split : revision.splits) Graft(std::move(split));
  key_count_ += revision.added_keys;
  tip_ = tip;

  recent_bytes_ += undo.memory_bytes;
  recent_.push_back(std::move(undo));
  const auto oldest_must_go = [&] {
    if (!revision.can_undo) return true;
    // The version before the committed one stays too, for readers that began just before a commit.
    if (recent_.front().version >= committed) {
      return recent_.size() > 1 && recent_bytes_ > memory_bytes_ / kMemoryPerUncommittedByte;
    }
    return recent_.size() > kRecentVersions || recent_bytes_ > memory_bytes_ / kMemoryPerRecentByte;
  };
  while (!recent_.empty() && oldest_must_go()) {
    recent_bytes_ -= recent_.front().memory_bytes;
    expired.push_back(std::move(recent_.front()));
    recent_.pop_front();
  }
  Trim(std::move(lock));
  for (const Undo& old : expired) {
    for (const Revision::Edit& edit : old.edits) __builtin_prefetch(edit.old_bucket.get());
  }
}

void Tree::MarkChanged(NodeId id) {
  if (!std::exchange(nodes_[id].changed, true)) changed_.push_back(id);
}

// Gives up a bucket's page, or its part in the dirty totals, before something takes its place.
void Tree::Vacate(Node& node) {
  if (!node.dirty()) {
    freed_.push_back(node.page());
  } else if (node.link != 0) {
    dirty_bytes_ -= cache_.Find(node)->memory_bytes();
  }
}

void Tree::SetDirty(NodeId id, BucketRef bucket) {
  nodes_[id].location = 0;
  dirty_bytes_ += bucket->memory_bytes();
  if (!nodes_[id].changed) ++changed_buckets_;
  if (!nodes_[id].changed || !cache_.Find(nodes_[id]).delta().empty()) {
    changed_bytes_ += bucket->memory_bytes();
  }
  cache_.Put(id, std::move(bucket));
  MarkChanged(id);
}

// The node at `place`, or the bucket above it.
NodeId Tree::NodeAt(const Place& place) const {
  NodeId id = kRootNode;
  for (Place at = place_; at.depth < place.depth && nodes_[id].inner(); ++at.depth) {
    id = nodes_[id].child(at.GoesRight(place.bits));
  }
  return id;
}

// The node at `place`. Each bucket on the way becomes an inner node over two blank ones.
NodeId Tree::Reach(const Place& place, std::uint64_t split_position) {
  NodeId id = kRootNode;
  for (Place at = place_; at.depth < place.depth; ++at.depth) {
    Node& node = nodes_[id];
    if (!node.inner()) {
      Vacate(node);
      cache_.Remove(id);
      node.kind = Node::Kind::kInner;
      node.link = nodes_.size();
      node.location = split_position;
      nodes_.Grow(nodes_.size() + 2);
      for (const bool right : {false, true}) nodes_[node.child(right)].heat = node.heat / 2;
      if (split_position != 0) MarkChanged(id);
    }
    id = node.child(at.GoesRight(place.bits));
  }
  return id;
}

void Tree::Graft(Revision::Split split) {
  for (PlacedBucket& part : split.parts) {
    const NodeId id = Reach(part.place, split.position);
    nodes_[id].subtree = part.hashed.root;
    SetDirty(id, std::move(part.hashed.bucket));
  }
  TF_CHECK(nodes_.Rehash(NodeAt(split.place)).ok());
}

}  // namespace tallyfold::paged
