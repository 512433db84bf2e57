// The tree at earlier versions. A recent one is seen through the edits that later versions undo.
// An old one has the shape that the nodes' split positions give, and its hashes come from the log.

#include <vector>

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
      if (!undo->edits.empty()) trails_.push_back({&*undo, &undo->edits.back()});
    }
  }

  NodeId id() const { return id_; }
  const Place& place() const { return place_; }
  bool at_bucket() const {
    return trails_.empty() ? !tree_.nodes_[id_].inner() : trails_[0].edit->old_bucket != nullptr;
  }

  Subtree Child(bool right) const {
    for (const Trail& trail : trails_) {
      const std::uint32_t child = trail.edit->children[right];
      if (child != Revision::kUntouched) return trail.undo->edits[child].subtree;
    }
    return tree_.nodes_[tree_.nodes_[id_].child(right)].subtree;
  }

  void Step(bool right) {
    std::size_t kept = 0;
    for (const Trail& trail : trails_) {
      const std::uint32_t child = trail.edit->children[right];
      if (child != Revision::kUntouched) trails_[kept++] = {trail.undo, &trail.undo->edits[child]};
    }
    trails_.resize(kept);
    id_ = tree_.nodes_[id_].child(right);
    place_ = place_.Child(right);
  }

  BucketHandle BucketFor(std::uint64_t top) const {
    if (trails_.empty()) return tree_.HandleOf(id_, place_, {&top, 1});
    const auto& [undo, edit] = trails_[0];
    if (edit->old_bucket->Holds({&top, 1})) {
      return {.tree = &tree_, .place = place_, .bucket = edit->old_bucket};
    }
    return {.tree = &tree_,
            .place = place_,
            .page = {id_, edit->old_page, undo->files->at(edit->old_page.file())},
            .partial = edit->old_bucket,
            .root = edit->subtree};
  }

 private:
  struct Trail {
    const Undo* undo;
    const Revision::Edit* edit;
  };

  Tree& tree_;
  NodeId id_ = kRootNode;
  Place place_;
  std::vector<Trail> trails_;  // Oldest first.
};

bool Tree::IsRecent(Version version) const {
  return version <= tip_.version && Number(tip_.version) - Number(version) <= recent_.size();
}

bool Tree::Descend(Version version, std::uint64_t top, std::size_t depth_limit,
                   std::vector<Subtree>& siblings, std::optional<BucketHandle>& bucket) {
  const std::lock_guard lock(mutex_);
  if (!IsRecent(version)) return false;
  RecentCursor cursor(*this, version);
  while (cursor.place().depth < depth_limit) {
    if (cursor.at_bucket()) {
      bucket = cursor.BucketFor(top);
      cache_.CountUse(nodes_[cursor.id()]);
      break;
    }
    const bool right = cursor.place().GoesRight(top);
    siblings.push_back(cursor.Child(!right));
    cursor.Step(right);
  }
  return true;
}

bool Tree::BucketsAt(Version version, std::span<const std::uint64_t> tops,
                     std::vector<BucketHandle>& handles) {
  const std::lock_guard lock(mutex_);
  const std::vector<Reached> found = FindBuckets(tops);
  const bool recent = IsRecent(version);
  for (std::size_t i = 0; i < tops.size(); ++i) {
    cache_.CountUse(nodes_[found[i].id]);
    if (recent && version != tip_.version) {
      RecentCursor cursor(*this, version);
      while (!cursor.at_bucket()) cursor.Step(cursor.place().GoesRight(tops[i]));
      handles.push_back(cursor.BucketFor(tops[i]));
    } else {
      handles.push_back(
          HandleOf(found[i].id, Place::Of(tops[i], found[i].depth), tops.subspan(i, 1)));
    }
  }
  return recent;
}

OldPiece Tree::OldBucket(NodeId id, const Place& place) {
  if (nodes_[id].inner())
    return {.place = place, .split_position = nodes_.SplitPosition(nodes_[id])};
  return {.place = place, .bucket = HandleOf(id, place)};
}

void Tree::CoverOld(NodeId id, const Place& place, std::uint64_t bound,
                    std::vector<OldPiece>& pieces) {
  const Node& node = nodes_[id];
  if (!nodes_.InnerAt(node, bound)) {
    pieces.push_back(OldBucket(id, place));
  } else if (IsTier(place)) {
    pieces.push_back({.place = place, .tier = {{node.subtree, std::string(nodes_.ChainOf(node))}}});
  } else {
    for (const bool right : {false, true}) {
      CoverOld(node.child(right), place.Child(right), bound, pieces);
    }
  }
}

Tree::OldDescent Tree::DescendOld(std::uint64_t bound, std::uint64_t top, std::size_t depth_limit) {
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

std::vector<OldPiece> Tree::OldBuckets(std::uint64_t bound, std::uint64_t first, std::uint64_t last,
                                       std::size_t limit) {
  std::vector<OldPiece> pieces;
  const std::lock_guard lock(mutex_);
  for (std::uint64_t top = first; pieces.size() < limit;) {
    NodeId id = kRootNode;
    Place place = place_;
    while (nodes_.InnerAt(nodes_[id], bound)) {
      const bool right = place.GoesRight(top);
      id = nodes_[id].child(right);
      place = place.Child(right);
    }
    pieces.push_back(OldBucket(id, place));
    if (place.last() >= last) break;
    top = place.last() + 1;
  }
  return pieces;
}

}  // namespace tallyfold::paged
