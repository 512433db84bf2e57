// The tree at its tip: finding buckets, publishing versions, and capturing checkpoints.

#include "stores/paged/tree.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "stores/paged/chain.h"
#include "stores/paged/hash_plan.h"
#include "stores/paged/packing.h"
#include "stores/paged/record.h"

namespace tallyfold::paged {
namespace {

// Committed versions stay recent within both of these.
constexpr std::size_t kRecentVersions = 64;
constexpr std::size_t kMemoryPerRecentByte = 32;
// Past this even uncommitted ones go, and reads at the commit point rewind through the log.
constexpr std::size_t kMemoryPerUncommittedByte = 3;
// A tree that outgrows its memory still needs some cache to work at all.
constexpr std::size_t kMemoryPerLeastCacheByte = 8;
// A scan of the nodes lets others have the lock after this many.
constexpr std::size_t kNodesPerScan = 16384;

}  // namespace

Tree::Tree(const Place& place, PageFiles& pages, std::size_t memory_bytes)
    : place_(place), pages_(pages), memory_bytes_(memory_bytes) {}

Tree::Summary Tree::summary() const {
  const std::lock_guard lock(mutex_);
  return {
      .tip = tip_,
      .root = nodes_[kRootNode].subtree,
      .key_count = key_count_,
      .node_count = nodes_.size(),
      .changed_nodes = changed_.size(),
      .changed_buckets = changed_buckets_,
      .changed_bytes = changed_bytes_,
      .dirty_bytes = dirty_bytes_,
      .untaken_bytes = changed_bytes_ / (changed_.size() + 1) * (changed_.size() - taken_nodes_),
      .cache_limit_bytes = CacheLimit(),
      .cache_packs = cache_.packed_count() > 0};
}

void Tree::SetAside(std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  set_aside_bytes_ = bytes;
}

std::size_t Tree::CacheLimit() const {
  const std::size_t taken =
      nodes_.memory_bytes() + recent_bytes_ + set_aside_bytes_ + pool_.slack_bytes();
  return std::max(memory_bytes_ - std::min(memory_bytes_, taken),
                  memory_bytes_ / kMemoryPerLeastCacheByte + 1);
}

BucketCache::Budget Tree::CacheBudget() const {
  return {
      .limit_bytes = CacheLimit(), .dirty_bytes = dirty_bytes_, .page_bytes = pages_.live_bytes()};
}

bool Tree::WhollyCached() const {
  const std::lock_guard lock(mutex_);
  return 2 * cache_.whole_count() > nodes_.size() && cache_.memory_bytes() < CacheLimit() / 8 * 7;
}

BucketHandle Tree::HandleOf(NodeId id, const Place& place) {
  const Node& node = nodes_[id];
  BucketHandle handle{.tree = this, .place = place, .bucket = cache_.Find(node), .page = {id}};
  if (handle.bucket == nullptr) {
    handle.page = pages_.Hold(id, node.page());
    handle.root = node.subtree;
    handle.packed = cache_.FindPacked(node);
  }
  return handle;
}

std::vector<Reached> Tree::FindBuckets(std::span<const std::uint64_t> tops) const {
  std::vector<Reached> found = nodes_.FindBuckets(tops);
  for (const Reached& one : found) cache_.PrefetchSlot(nodes_[one.id]);
  for (const Reached& one : found) cache_.PrefetchBucket(nodes_[one.id]);
  return found;
}

Located Tree::Locate(std::span<const std::uint64_t> tops) {
  Located located;
  located.handles.reserve(tops.size());
  located.starts.reserve(tops.size() + 1);
  const std::lock_guard lock(mutex_);
  const std::vector<Reached> found = FindBuckets(tops);
  for (std::size_t i = 0; i < tops.size(); ++i) {
    if (i > 0 && found[i].id == found[i - 1].id) continue;
    located.handles.push_back(HandleOf(found[i].id, Place::Of(tops[i], found[i].depth)));
    located.starts.push_back(i);
  }
  located.starts.push_back(tops.size());
  return located;
}

void Tree::Admit(std::span<BucketHandle* const> handles) {
  std::vector<BucketRef> spare;
  std::unique_lock lock(mutex_);
  for (BucketHandle* handle : handles) {
    const Node& node = nodes_[handle->page.node];
    // File numbers are used again, so an address alone may by now mean another page.
    if (node.inner() || node.page() != handle->page.address ||
        pages_.Hold(handle->page.node, node.page()).file != handle->page.file) {
      continue;
    }
    if (BucketRef cached = cache_.Find(node); cached != nullptr) {
      // Another thread was first. Only its copy keeps the bucket in the cache.
      spare.push_back(std::exchange(handle->bucket, std::move(cached)));
    } else {
      cache_.Put(handle->page.node, handle->bucket);
    }
  }
  Trim(std::move(lock));
}

void Tree::Trim(std::unique_lock<std::mutex> lock) {
  while (true) {
    std::vector<Packing> chosen = cache_.Shrink(CacheBudget());
    lock.unlock();
    if (chosen.empty()) return;
    for (Packing& one : chosen) one.packed = PackBody(one.bucket->body());
    lock.lock();
    for (const Packing& one : chosen) cache_.Pack(one);
  }
}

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
      __builtin_prefetch(&revision_.buckets[i]->root.shape);
    }
    nodes_.FindBuckets(tops_);
  }

  // The next bucket lies under `place`. The node's edit comes last. Edits are filled in where they
  // lie, since a copy would stall on the small stores before it.
  HashPlan::Future Visit(NodeId id, const Place& place) {
    const Node& node = nodes_[id];
    if (!node.inner()) {
      if (next_ % kLookAhead == 0) PrefetchPaths();
      const HashPlan::Future root = HashPlan::Known(revision_.buckets[next_]->root);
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

Revision Tree::Plan(std::span<BucketHandle> handles, std::vector<BucketRef> buckets) const {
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

  for (const BucketRef& bucket : revision.buckets) __builtin_prefetch(bucket.get());
  for (const Revision::Edit& edit : undo.edits) __builtin_prefetch(edit.old_bucket.get());

  std::unique_lock lock(mutex_);
  auto next_bucket = revision.buckets.begin();
  for (Revision::Edit& edit : undo.edits) {
    Node& node = nodes_[edit.node];
    std::swap(node.subtree, edit.subtree);
    if (edit.old_bucket == nullptr) continue;
    undo.memory_bytes += edit.old_bucket->memory_bytes();
    Vacate(node);
    SetDirty(edit.node, std::move(*next_bucket++));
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
    dirty_bytes_ -= cache_.MemoryOf(node);
  }
}

void Tree::SetDirty(NodeId id, BucketRef bucket) {
  nodes_[id].location = 0;
  dirty_bytes_ += bucket->memory_bytes();
  if (!nodes_[id].changed) {
    ++changed_buckets_;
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
    nodes_[id].subtree = part.bucket->root;
    SetDirty(id, std::move(part.bucket));
  }
  TF_CHECK(nodes_.Rehash(NodeAt(split.place)).ok());
}

NodeId Tree::Prepare(const Place& place) {
  const std::lock_guard lock(mutex_);
  return Reach(place, 0);
}

void Tree::Plant(NodeId id, BucketRef bucket, PageAddress page) {
  const std::lock_guard lock(mutex_);
  nodes_[id].subtree = bucket->root;
  if (page == PageAddress{}) return SetDirty(id, std::move(bucket));
  nodes_[id].location = page.word;
}

Status Tree::RestoreNodes(std::size_t node_count, std::string_view encoded) {
  const std::lock_guard lock(mutex_);
  nodes_.Grow(node_count);
  Reader reader(encoded);
  while (!reader.done()) nodes_.Decode(reader);
  return reader.Finish("a checkpoint's nodes");
}

Status Tree::Seal(const Tip& tip, std::uint64_t key_count) {
  const std::lock_guard lock(mutex_);
  tip_ = tip;
  key_count_ = key_count;
  TF_ASSIGN(const std::size_t reached, nodes_.Rehash(kRootNode));
  bool whole = reached == nodes_.size();
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    if (nodes_[id].dirty() && nodes_[id].link == 0) whole = false;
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

Capture Tree::CaptureCheckpoint(NodeId begin, NodeId end) {
  const std::lock_guard lock(mutex_);
  Capture capture{.tip = tip_, .key_count = key_count_, .node_count = nodes_.size()};
  capture.freed.swap(freed_);
  for (NodeId id = begin; id < end; ++id) {
    if (!nodes_[id].changed) nodes_.Encode(id, capture.nodes);
  }
  for (const NodeId id : changed_) {
    Node& node = nodes_[id];
    node.changed = false;
    if (node.dirty()) {
      capture.dirty.push_back({id, cache_.Find(node)});
    } else {
      nodes_.Encode(id, capture.nodes);
    }
  }
  changed_.clear();
  changed_buckets_ = changed_bytes_ = taken_nodes_ = 0;
  return capture;
}

std::vector<Packing> Tree::TakeDirty(std::size_t limit) {
  std::vector<Packing> taken;
  const std::lock_guard lock(mutex_);
  while (taken_nodes_ < changed_.size() && taken.size() < limit) {
    const NodeId id = changed_[taken_nodes_++];
    const Node& node = nodes_[id];
    if (node.dirty() && !cache_.IsHot(node)) taken.push_back({id, cache_.Find(node)});
  }
  return taken;
}

void Tree::Written(std::span<const Packing> buckets, std::span<const PageAddress> pages) {
  const std::lock_guard lock(mutex_);
  BucketCache::Budget budget = CacheBudget();
  for (std::size_t i = 0; i < buckets.size(); ++i) {
    Node& node = nodes_[buckets[i].node];
    if (cache_.Holds(node, buckets[i].bucket)) {
      budget.dirty_bytes = dirty_bytes_ -= buckets[i].bucket->memory_bytes();
      node.location = pages[i].word;
      cache_.Offer(buckets[i], budget);
    } else {
      freed_.push_back(pages[i]);
    }
  }
}

std::vector<PageHandle> Tree::PagesIn(const FileSet& files, NodeId& next, std::size_t limit_bytes) {
  std::vector<PageHandle> found;
  std::size_t bytes = 0;
  while (bytes < limit_bytes) {
    const std::lock_guard lock(mutex_);
    if (next >= nodes_.size()) break;
    const std::size_t end = std::min(nodes_.size(), next + kNodesPerScan);
    for (; next < end && bytes < limit_bytes; ++next) {
      const Node& node = nodes_[next];
      if (node.inner() || node.dirty() || !files[node.page().file()]) continue;
      found.push_back(pages_.Hold(next, node.page()));
      bytes += node.page().length();
    }
  }
  return found;
}

void Tree::Moved(std::span<const PageHandle> from, std::span<const PageAddress> to) {
  const std::lock_guard lock(mutex_);
  for (std::size_t i = 0; i < from.size(); ++i) {
    Node& node = nodes_[from[i].node];
    if (node.inner() || node.page() != from[i].address) {
      freed_.push_back(to[i]);
      continue;
    }
    freed_.push_back(from[i].address);
    node.location = to[i].word;
    MarkChanged(from[i].node);
  }
}

}  // namespace tallyfold::paged
