// The tree at earlier versions. A recent one is seen through the edits that later versions undo.
// An old one has the shape that the nodes' split positions give, and its hashes come from the log.

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {

// A node at a recent version. It follows the same path through the edits of every later version,
// and the oldest of those that touched the node holds what the node was.
class Tree::RecentCursor {
 public:
  RecentCursor(Tree& tree, Version version) : tree_(tree), place_(tree.place_) {
    const std::size_t later = Number(tree.tip_.version) - Number(version);
    trails_.reserve(later);
    for (auto undo = tree.recent_.end() - later; undo != tree.recent_.end(); ++undo) {
      if (!undo->edits.empty()) trails_.push_back({&*undo, &undo->edits.front()});
    }
  }

  const Place& place() const { return place_; }
  bool at_bucket() const {
    return trails_.empty() ? !node().inner : trails_[0].edit->kind == Edit::Kind::kBucket;
  }

  Subtree Child(bool right) const {
    for (const Trail& trail : trails_) {
      const std::uint32_t child = trail.edit->children[right];
      if (child == Edit::kUntouched) continue;
      const Edit& edit = trail.undo->edits[child];
      if (edit.kind != Edit::Kind::kUnhashed) return edit.subtree;
      RecentCursor below = *this;
      below.Step(right);
      return Join(below.Child(false), below.Child(true));
    }
    return tree_.nodes_.SubtreeOf(tree_.nodes_[node().child(right)]);
  }

  void Step(bool right) {
    std::size_t kept = 0;
    for (const Trail& trail : trails_) {
      const std::uint32_t child = trail.edit->children[right];
      if (child != Edit::kUntouched) trails_[kept++] = {trail.undo, &trail.undo->edits[child]};
    }
    trails_.resize(kept);
    id_ = node().child(right);
    place_ = place_.Child(right);
  }

  RecentBucket BucketFor(std::uint64_t top) const {
    RecentBucket recent{.later = {.tree = &tree_, .place = place_}};
    for (const Trail& trail : trails_) {
      recent.later.bucket = trail.undo->BucketSplitAt(place_);
      if (recent.later.bucket != nullptr) return recent;
      recent.old_entries.append(trail.undo->entries.Between(place_.bits, place_.last()));
    }

    Spots wanted = Spots().set(SpotOf(top, place_.depth));
    for (const Entry& entry : KeyedEntries(recent.old_entries)) {
      wanted.set(SpotOf(entry.key_hash.top(), place_.depth));
    }
    const Bucket* const cached = tree_.cache_.Find(node());
    if (cached != nullptr && (wanted & ~cached->HeldSpots()).none()) {
      recent.later.bucket = CopyBucket(*cached);
      tree_.CountRead(node());
    } else {
      std::size_t room_bytes = tree_.CacheRoom();
      recent.later = tree_.ThinHandle(id_, place_, room_bytes);
      recent.later.wanted |= wanted;
    }
    return recent;
  }

 private:
  struct Trail {
    const Undo* undo;
    const Edit* edit;
  };

  const Node& node() const { return tree_.nodes_[id_]; }

  Tree& tree_;
  NodeId id_ = kRootNode;
  Place place_;
  std::vector<Trail> trails_;  // Oldest first.
};

BucketRef Tree::Undo::BucketSplitAt(const Place& place) const {
  const auto found = std::ranges::partition_point(
      split_buckets, [&](const auto& one) { return one.first < place.bits; });
  return found != split_buckets.end() && found->first == place.bits ? found->second : nullptr;
}

bool Tree::IsRecent(Version version) const {
  return version <= tip_.version && Number(tip_.version) - Number(version) <= recent_.size();
}

Result<bool> Tree::Descend(Version version, std::uint64_t top, std::size_t depth_limit,
                           std::vector<Subtree>& siblings, std::optional<RecentBucket>& bucket) {
  TF_TRY(LoadRegionsOf({&top, 1}));
  const std::lock_guard lock(mutex_);
  if (!IsRecent(version)) return false;
  RecentCursor cursor(*this, version);
  while (cursor.place().depth < depth_limit) {
    if (cursor.at_bucket()) {
      bucket = cursor.BucketFor(top);
      break;
    }
    const bool right = cursor.place().GoesRight(top);
    siblings.push_back(cursor.Child(!right));
    cursor.Step(right);
  }
  return true;
}

// The key's entry at a recent version, if a later one has changed it.
std::optional<std::string_view> Tree::ReplacedEntry(Version version, const Hash& key_hash) const {
  const std::size_t later = Number(tip_.version) - Number(version);
  for (auto undo = recent_.end() - later; undo != recent_.end(); ++undo) {
    const std::string_view entries = undo->entries.Between(key_hash.top(), key_hash.top());
    if (entries.empty()) continue;
    for (const Entry& entry : KeyedEntries(entries)) {
      if (entry.key_hash == key_hash) return entry.encoded;
    }
  }
  return std::nullopt;
}

Result<bool> Tree::FindSources(std::optional<Version> version, std::span<const Hash> key_hashes,
                               KeySources& found) {
  TF_TRY(LoadRegionsOf(key_hashes));
  const std::lock_guard lock(mutex_);
  const bool recent = version && IsRecent(*version);
  const std::vector<Reached> buckets = FindBuckets(key_hashes);
  const std::size_t first_handle = found.handles.size();
  std::size_t room_bytes = CacheRoom();
  for (std::size_t i = 0; i < buckets.size(); ++i) {
    const Reached& bucket = buckets[i];
    const Node& node = nodes_[bucket.id];
    std::optional<std::string_view> entries;
    if (recent) entries = ReplacedEntry(*version, key_hashes[i]);
    if (!entries && node.has_cells) {
      const Cell cell = Cell::Of(*cache_.Find(node), bucket.top);
      if (cell.held()) entries = cell.entries();
      if (cell.held() && version) CountRead(node);
    }

    KeySources::Source& source = found.sources.emplace_back();
    if (entries) {
      source.begin = found.copies.size();
      found.copies.insert(found.copies.end(), entries->begin(), entries->end());
      source.end = found.copies.size();
      continue;
    }
    if (found.handles.size() == first_handle || found.handles.back().page.node != bucket.id) {
      found.handles.push_back(ThinHandle(bucket.id, bucket.place(), room_bytes));
    }
    found.handles.back().wanted.set(SpotOf(bucket.top, bucket.depth));
    source.handle = found.handles.size() - 1;
  }
  return recent;
}

OldPiece Tree::OldBucket(NodeId id, const Place& place) {
  if (nodes_[id].inner) return {.place = place, .split_position = nodes_.SplitPosition(nodes_[id])};
  return {.place = place, .bucket = WholeHandle(id, place)};
}

void Tree::CoverOld(NodeId id, const Place& place, std::uint64_t bound,
                    std::vector<OldPiece>& pieces) {
  const Node& node = nodes_[id];
  if (!nodes_.InnerAt(node, bound)) {
    pieces.push_back(OldBucket(id, place));
  } else if (IsTier(place)) {
    pieces.push_back({.place = place, .tier = {{nodes_.SubtreeOf(node), nodes_.ChainOf(node)}}});
  } else {
    for (const bool right : {false, true}) {
      CoverOld(node.child(right), place.Child(right), bound, pieces);
    }
  }
}

// Regions' roots are tier nodes, so only the way down itself can enter one.
Result<Tree::OldDescent> Tree::DescendOld(std::uint64_t bound, std::uint64_t top,
                                          std::size_t depth_limit) {
  if (has_absent_regions_ && depth_limit > nodes_.region_depth()) TF_TRY(LoadRegionsOf({&top, 1}));
  OldDescent descent;
  const std::lock_guard lock(mutex_);
  NodeId id = kRootNode;
  for (Place place = place_; place.depth < depth_limit;) {
    const Node& node = nodes_[id];
    if (!nodes_.InnerAt(node, bound)) {
      descent.bucket = OldBucket(id, place);
      break;
    }
    const bool right = place.GoesRight(top);
    CoverOld(node.child(!right), place.Child(!right), bound, descent.siblings.emplace_back());
    id = node.child(right);
    place = place.Child(right);
  }
  return descent;
}

Result<std::vector<OldPiece>> Tree::OldBuckets(std::uint64_t bound, std::uint64_t first,
                                               std::uint64_t last, std::size_t limit) {
  std::vector<OldPiece> pieces;
  std::unique_lock lock(mutex_);
  for (std::uint64_t top = first; pieces.size() < limit;) {
    NodeId id = kRootNode;
    Place place = place_;
    while (nodes_.InnerAt(nodes_[id], bound) && !nodes_.IsAbsent(id)) {
      const bool right = place.GoesRight(top);
      id = nodes_[id].child(right);
      place = place.Child(right);
    }
    // The pieces are of one tip, so it starts again.
    if (nodes_.InnerAt(nodes_[id], bound)) {
      lock.unlock();
      TF_TRY(LoadRegionsFrom(top, last, limit - pieces.size()));
      lock.lock();
      pieces.clear();
      top = first;
      continue;
    }
    pieces.push_back(OldBucket(id, place));
    if (place.last() >= last) break;
    top = place.last() + 1;
  }
  return pieces;
}

}  // namespace tallyfold::paged
