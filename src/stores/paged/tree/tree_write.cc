// The tree for the writer: publishing a version.

#include <algorithm>

#include "base/check.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {
namespace {

// Committed versions stay recent within both of these.
constexpr std::size_t kRecentVersions = 64;
constexpr std::size_t kMemoryPerRecentByte = 32;
// Past this even uncommitted ones go, and reads at the commit point rewind through the log.
constexpr std::size_t kMemoryPerUncommittedByte = 3;

// How far ahead the processor is asked for the part of a bucket that moves, and for smaller things.
constexpr std::size_t kPatchesAhead = 2;
constexpr std::size_t kLinesAhead = 8;

}  // namespace

void Tree::Publish(Located located, Revision revision, const Tip& tip, Version committed) {
  const std::span<const Target> targets = located.targets;
  Undo undo{tip.version, std::move(revision.edits), std::move(revision.rewritten.old_entries)};
  undo.memory_bytes =
      sizeof(Undo) + undo.edits.capacity() * sizeof(Edit) + undo.entries.memory_bytes();
  if (revision.can_undo && tip.version > committed) {
    undo.reversal = ReversalOf(targets, revision);
    undo.memory_bytes += undo.reversal->memory_bytes();
  }

  std::unique_lock lock(mutex_);
  auto split = revision.splits.begin();
  for (std::size_t i = 0; i < targets.size(); ++i) {
    if (i + kLinesAhead < targets.size()) PrefetchCells(targets[i + kLinesAhead].bucket);
    if (i + kPatchesAhead < targets.size()) {
      const Bucket& later = *cache_.Find(nodes_[targets[i + kPatchesAhead].node]);
      const std::size_t offset = revision.rewritten.PatchOf(i + kPatchesAhead).cells[0].body_offset;
      PrefetchMemory(later.body().data() + offset, later.body_bytes - offset);
    }
    if (split == revision.splits.end() || split->place != targets[i].place) {
      Patch(targets[i], revision.rewritten.PatchOf(i));
      continue;
    }
    if (revision.can_undo) {
      const Bucket& old = *cache_.Find(nodes_[targets[i].node]);
      undo.split_buckets.emplace_back(split->place.bits, CopyBucket(old));
      undo.memory_bytes += old.size_bytes();
    }
    Vacate(targets[i].node);
    cache_.Remove(targets[i].node);
    ++split;
  }
  // The hashes come after the buckets, since a captured bucket is rescued with its old root.
  for (std::size_t i = 0; i < undo.edits.size(); ++i) {
    const std::size_t ahead = std::min(i + 2 * kLinesAhead, undo.edits.size() - 1);
    nodes_.PrefetchDetail(nodes_[undo.edits[ahead].node]);
    Edit& edit = undo.edits[i];
    if (edit.kind != Edit::Kind::kUnhashed) nodes_.SwapSubtree(nodes_[edit.node], edit.subtree);
  }
  for (std::size_t begin = 0; const Revision::Tier& tier : revision.tiers) {
    nodes_.MutableChain(nodes_[tier.node])
        .assign(revision.tier_chains, begin, tier.chain_end - begin);
    begin = tier.chain_end;
    MarkChanged(tier.node);
  }
  for (Split& one : revision.splits) {
    Graft(one);
    one.parts.clear();
  }
  bucket_changes_ += targets.size();
  key_count_ += revision.rewritten.added_keys;
  tip_ = tip;
  const std::vector<Undo> ended = KeepRecent(std::move(undo), revision.can_undo, committed);
  lock.unlock();
  Trim();
}

std::vector<Tree::Undo> Tree::KeepRecent(Undo undo, bool can_undo, Version committed) {
  recent_bytes_ += undo.memory_bytes;
  recent_.push_back(std::move(undo));
  for (Undo& one : recent_) {
    if (one.version > committed || one.reversal == nullptr) continue;
    const std::size_t freed_bytes = std::exchange(one.reversal, nullptr)->memory_bytes();
    one.memory_bytes -= freed_bytes;
    recent_bytes_ -= freed_bytes;
  }
  const auto oldest_must_go = [&] {
    if (!can_undo) return true;
    // The version before the committed one stays too, for readers that began just before a commit.
    if (recent_.front().version >= committed) {
      return recent_.size() > 1 && recent_bytes_ > memory_bytes_ / kMemoryPerUncommittedByte;
    }
    return recent_.size() > kRecentVersions || recent_bytes_ > memory_bytes_ / kMemoryPerRecentByte;
  };
  std::vector<Undo> ended;
  for (; !recent_.empty() && oldest_must_go(); recent_.pop_front()) {
    recent_bytes_ -= recent_.front().memory_bytes;
    ended.push_back(std::move(recent_.front()));
  }
  return ended;
}

void Tree::Patch(const Target& target, const BucketPatch& patch) {
  const Node& node = nodes_[target.node];
  if (target.keeps_page) {
    cache_.Patch(target.node, patch);
    if (!node.changed) ++changed_buckets_;
    return MarkChanged(target.node);
  }
  const bool was_dirty = nodes_.IsDirty(node);
  Vacate(target.node);
  cache_.Patch(target.node, patch);
  MarkDirty(target.node, was_dirty);
}

void Tree::MarkChanged(NodeId id) {
  Node& node = nodes_[id];
  if (node.changed) return;
  node.changed = true;
  changed_.push_back(id);
}

// Gives up a bucket's page, or its part in the dirty totals, before it changes or goes.
void Tree::Vacate(NodeId id) {
  Node& node = nodes_[id];
  if (!nodes_.IsDirty(node)) {
    freed_.push_back(nodes_.PageOf(node));
    nodes_.SetPage(node, {});
  } else if (node.has_cells) {
    dirty_bytes_ -= cache_.BytesOf(node);
    Standing& standing = cache_.StandingOf(node);
    if (standing.writing == Standing::Writing::kCaptured) rescued_.push_back(CopyDirty(id));
    standing.writing = Standing::Writing::kNo;
  }
}

// Counts a whole bucket that was vacated and has been filled again.
void Tree::MarkDirty(NodeId id, bool was_dirty) {
  const Node& node = nodes_[id];
  dirty_bytes_ += cache_.BytesOf(node);
  if (!was_dirty || !node.changed) changed_bytes_ += cache_.BytesOf(node);
  if (!was_dirty) dirty_.push_back(id);
  if (!node.changed) ++changed_buckets_;
  MarkChanged(id);
}

void Tree::ReplaceWithDirty(NodeId id, const Bucket& bucket) {
  const bool was_dirty = nodes_.IsDirty(nodes_[id]) && nodes_[id].has_cells;
  Vacate(id);
  cache_.Put(id, bucket);
  MarkDirty(id, was_dirty);
}

void Tree::PutDirty(NodeId id, const HashedBucket& bucket) {
  Vacate(id);
  nodes_.SetSubtree(nodes_[id], bucket.root);
  cache_.Put(id, *bucket.bucket);
  MarkDirty(id, /*was_dirty=*/false);
}

// The node at `place`, or the bucket above it.
NodeId Tree::NodeAt(const Place& place) const {
  NodeId id = kRootNode;
  for (Place at = place_; at.depth < place.depth && nodes_[id].inner; ++at.depth) {
    id = nodes_[id].child(at.GoesRight(place.bits));
  }
  return id;
}

// The node at `place`. Each bucket on the way becomes an inner node over two blank ones.
NodeId Tree::Reach(const Place& place, std::uint64_t split_position) {
  NodeId id = kRootNode;
  for (Place at = place_; at.depth < place.depth; ++at.depth) {
    Node& node = nodes_[id];
    if (!node.inner) {
      Vacate(id);
      cache_.Remove(id);
      nodes_.Split(node, at.depth, split_position);
      if (split_position != 0) MarkChanged(id);
    }
    id = node.child(at.GoesRight(place.bits));
  }
  return id;
}

void Tree::Graft(const Split& split) {
  for (const PlacedBucket& part : split.parts) {
    PutDirty(Reach(part.place, split.position), part.hashed);
  }
  // The nodes just above may now be high enough to keep their hashes.
  NodeId id = kRootNode;
  Place at = place_;
  for (; at.depth < split.place.depth && nodes_[id].hashed(); ++at.depth) {
    id = nodes_[id].child(at.GoesRight(split.place.bits));
  }
  TF_CHECK(nodes_.Rehash({&id, 1}, at.depth).ok());
}

}  // namespace tallyfold::paged
