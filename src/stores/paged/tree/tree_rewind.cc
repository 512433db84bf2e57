// The tree for a rollback: taking uncommitted versions out of it where it lies.
//
//   before them a bucket was   it gets back           and the cache keeps
//   clean                      its page and delta     what it has, unless that lacks a changed key
//   dirty                      its entries, dirty     all of it, which may take a read
//
// Nodes are only ever appended, so those of the splits are the last ones.

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {

struct Tree::Touch {
  NodeId node;
  const Undo* undo;
  const Reversal::OldBucket* old;
  std::string_view old_delta;

  bool was_dirty() const { return old->page == PageAddress{}; }
};

std::size_t Tree::Reversal::memory_bytes() const {
  return sizeof(Reversal) + buckets.capacity() * sizeof(OldBucket) + deltas.capacity() +
         tiers.capacity() * sizeof(Revision::Tier) + tier_chains.capacity();
}

std::unique_ptr<Tree::Reversal> Tree::ReversalOf(std::span<const Target> targets,
                                                 const Revision& revision) const {
  auto reversal = std::make_unique<Reversal>(Reversal{
      .tip = tip_, .key_count = key_count_, .node_count = nodes_.size(), .tiers = revision.tiers});
  std::size_t delta_bytes = 0;
  for (const Target& target : targets) delta_bytes += target.bucket->MostDeltaBytes();
  reversal->deltas.reserve(delta_bytes);
  reversal->buckets.reserve(targets.size());
  for (const Target& target : targets) {
    target.bucket->AppendDelta(reversal->deltas);
    reversal->buckets.push_back({target.place, nodes_.PageOf(nodes_[target.node]), target.node,
                                 target.bucket->entry_count, reversal->deltas.size()});
  }
  reversal->tier_chains.reserve(revision.tier_chains.size() * 9 / 8);
  for (Revision::Tier& tier : reversal->tiers) {
    tier.chain_end = reversal->tier_chains.append(nodes_.ChainOf(nodes_[tier.node])).size();
  }
  return reversal;
}

bool Tree::CanRewind(Version version) const {
  const std::lock_guard lock(mutex_);
  return IsRecent(version) && std::ranges::all_of(recent_, [&](const Undo& undo) {
           return undo.version <= version || undo.reversal != nullptr;
         });
}

std::vector<Tree::Touch> Tree::TouchesAfter(Version version) const {
  std::vector<Touch> touches;
  std::size_t node_count = SIZE_MAX;
  for (const Undo& undo : recent_) {
    if (undo.version <= version) continue;
    node_count = std::min(node_count, undo.reversal->node_count);
    const std::string_view deltas = undo.reversal->deltas;
    for (std::size_t begin = 0; const Reversal::OldBucket& old : undo.reversal->buckets) {
      const std::string_view delta = deltas.substr(begin, old.delta_end - begin);
      begin = old.delta_end;
      if (old.node < node_count) touches.push_back({old.node, &undo, &old, delta});
    }
  }
  std::ranges::stable_sort(touches, {}, &Touch::node);
  return touches;
}

std::vector<BucketHandle> Tree::NeededToRewind(Version version) {
  const std::lock_guard lock(mutex_);
  std::vector<BucketHandle> needed;
  for (std::optional<NodeId> last; const Touch& touch : TouchesAfter(version)) {
    if (std::exchange(last, touch.node) == touch.node) continue;
    const Node& node = nodes_[touch.node];
    if (!touch.was_dirty() || node.inner) continue;
    if (node.has_cells && cache_.Find(node)->whole != 0) continue;
    needed.push_back(UnloadedHandle(touch.node, touch.old->place));
  }
  return needed;
}

void Tree::Rewind(Version version, std::span<const BucketHandle> loaded) {
  const std::lock_guard layout(layout_mutex_);
  std::unique_lock lock(mutex_);
  for (const Undo& undo : std::views::reverse(recent_)) {
    if (undo.version > version) RewindNodes(undo);
  }

  std::vector<PageAddress> revived;
  const std::vector<Touch> touches = TouchesAfter(version);
  for (auto begin = touches.begin(); begin != touches.end();) {
    const Touch& first = *begin;
    const auto end = std::find_if(begin, touches.end(),
                                  [&](const Touch& one) { return one.node != first.node; });
    const Bucket* bucket = nullptr;
    if (!loaded.empty() && loaded[0].page.node == first.node) {
      bucket = loaded[0].bucket.get();
      loaded = loaded.subspan(1);
    }
    RewindBucket({std::exchange(begin, end), end}, bucket);
    if (!first.was_dirty()) revived.push_back(first.old->page);
  }
  std::ranges::sort(revived);
  const auto is_revived = [&](PageAddress page) {
    return std::ranges::binary_search(revived, page);
  };
  TF_CHECK(std::erase_if(freed_, is_revived) == revived.size());

  const auto is_gone = [&](NodeId id) { return id >= nodes_.size(); };
  std::erase_if(changed_, is_gone);
  std::erase_if(dirty_, is_gone);
  std::erase_if(unsaved_, is_gone);
  evictor_.ForgetDroppedNodes();
  for (; !recent_.empty() && recent_.back().version > version; recent_.pop_back()) {
    recent_bytes_ -= recent_.back().memory_bytes;
  }
  lock.unlock();
  Trim();
}

void Tree::RewindNodes(const Undo& undo) {
  const Reversal& reversal = *undo.reversal;
  DropNodesFrom(reversal.node_count);
  for (std::size_t begin = 0; const Revision::Tier& tier : reversal.tiers) {
    nodes_.MutableChain(nodes_[tier.node])
        .assign(reversal.tier_chains, begin, tier.chain_end - begin);
    begin = tier.chain_end;
  }
  for (const Edit& edit : undo.edits) {
    Node& node = nodes_[edit.node];
    // A split turns a bucket into an inner node, and may give those above it hashes.
    if (edit.kind == Edit::Kind::kBucket && node.inner) nodes_.Blank(node);
    edit.kind == Edit::Kind::kUnhashed ? nodes_.Unhash(node)
                                       : nodes_.SetSubtree(node, edit.subtree);
  }
  tip_ = reversal.tip;
  key_count_ = reversal.key_count;
}

void Tree::DropNodesFrom(NodeId end) {
  for (NodeId id = end; id < nodes_.size(); ++id) {
    if (nodes_[id].inner) continue;
    Vacate(id);
    cache_.Remove(id);
  }
  nodes_.Shrink(end);
}

void Tree::RewindBucket(std::span<const Touch> touches, const Bucket* loaded) {
  const Touch& first = touches.front();
  const Place& place = first.old->place;
  Node& node = nodes_[first.node];
  const BucketRef unsplit = touches.back().undo->BucketSplitAt(place);
  const Bucket* later = loaded != nullptr ? loaded : cache_.Find(node);
  if (unsplit != nullptr) {
    later = unsplit.get();
    touches = touches.first(touches.size() - 1);
  }
  std::string old_entries;
  for (const Touch& touch : touches) {
    old_entries.append(touch.undo->entries.Between(place.bits, place.last()));
  }
  const BucketRef bucket =
      later != nullptr ? WithOldEntries(*later, old_entries, first.old_delta) : nullptr;

  if (first.was_dirty()) {
    TF_CHECK(bucket != nullptr && bucket->whole != 0);
    return ReplaceWithDirty(first.node, *bucket);
  }
  Vacate(first.node);
  nodes_.SetPage(node, first.old->page);
  // With fewer entries it has forgotten some deleted keys that the page still has.
  if (bucket != nullptr && bucket->entry_count == first.old->entry_count) {
    cache_.Put(first.node, *bucket);
  } else {
    cache_.PutBare(first.node, first.old_delta);
  }
}

}  // namespace tallyfold::paged
