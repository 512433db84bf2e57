// The tree for the checkpointer: capturing nodes, and learning where their pages are.

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "stores/paged/cache/saved_bucket.h"
#include "stores/paged/format/delta.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {
namespace {

// A scan of the nodes lets others have the lock after this many, and a slice after this many.
constexpr std::size_t kNodesPerScan = 16384;
constexpr std::size_t kNodesPerSliceStep = 512;
constexpr std::size_t kNodesPerFetch = 32;
// A slice saves cached buckets again until they take as much as its nodes, and this much more.
constexpr std::size_t kLeastResavedBytes = 256 << 10;
// A cache that spares a smaller part of the reads, as under uniform traffic, is not worth saving.
constexpr std::size_t kChangesPerSparedRead = 6;
constexpr std::size_t kUsualNodeBytes = 80;

}  // namespace

// The nodes, their details and their deltas are each fetched side by side.
template <typename Visit>
void Tree::ForEachFetched(std::span<const NodeId> ids, const Visit& visit) const {
  while (!ids.empty()) {
    const auto group = ids.first(std::min(ids.size(), kNodesPerFetch));
    ids = ids.subspan(group.size());
    for (const NodeId id : group) PrefetchLine(&nodes_[id]);
    for (const NodeId id : group) {
      nodes_.PrefetchDetail(nodes_[id]);
      if (!nodes_[id].inner) cache_.Prefetch(nodes_[id]);
    }
    for (const NodeId id : group) {
      if (nodes_[id].inner) PrefetchLine(&nodes_.ChainOf(nodes_[id]));
    }
    for (const NodeId id : group) visit(id);
  }
}

void Tree::EncodeNode(NodeId id, std::string& out) const {
  const Node& node = nodes_[id];
  if (!nodes_.IsDirty(node)) nodes_.Encode(id, node.inner ? "" : cache_.DeltaOf(node), out);
}

void Tree::Save(NodeId id, std::string& out) {
  const Node& node = nodes_[id];
  if (!node.has_cells || cache_.StandingOf(node).saved != Standing::Saved::kNo) return;
  cache_.StandingOf(node).saved = Standing::Saved::kLately;
  PutSavedBucket(out, id, nodes_.PageOf(node), *cache_.Find(node));
}

// The files of hot keys go back one lap. So this goes round twice as fast as the slices, and saves
// a bucket again on every second pass.
void Tree::SaveAgain(const CaptureRequest& request, std::size_t budget_bytes, std::string& out) {
  const std::uint64_t end = std::uint64_t{2} * request.end;
  std::vector<NodeId> cached;
  for (std::uint64_t next = std::uint64_t{2} * request.begin; next < end; cached.clear()) {
    const std::lock_guard lock(mutex_);
    for (; next < end && cached.size() < kNodesPerSliceStep; ++next) {
      const NodeId id = next % nodes_.size();
      if (nodes_[id].has_cells) cached.push_back(id);
    }
    for (const NodeId id : cached) PrefetchLine(&cache_.StandingOf(nodes_[id]));
    for (const NodeId id : cached) {
      Standing& standing = cache_.StandingOf(nodes_[id]);
      using enum Standing::Saved;
      standing.saved = standing.saved == kLately ? kLongAgo : kNo;
      if (!nodes_[id].changed && out.size() < budget_bytes) Save(id, out);
    }
  }
}

bool Tree::Amend(NodeId id, std::uint64_t position, std::string& scratch, std::string& out) const {
  const Node& node = nodes_[id];
  if (node.inner || nodes_.IsDirty(node) || pages_.IsOfThisPeriod(nodes_.PageOf(node)))
    return false;
  scratch.clear();
  if (!AppendRecordsSince(cache_.DeltaOf(node), position, scratch)) return false;
  PutAmendment(out, {id, nodes_.SubtreeOf(node), scratch});
  return true;
}

// Regions are of about one size, so a slice takes its share of the upper nodes.
NodeId Tree::EndOfSlice(NodeId begin, std::size_t count, NodeId limit) const {
  std::unique_lock lock(mutex_);
  if (nodes_.region_depth() == 0) return std::min<std::size_t>(limit, begin + count);
  const std::size_t most_upper = std::size_t{2} << (nodes_.region_depth() - kShardBits);
  std::size_t left =
      std::min<std::size_t>(count, limit) * std::min<std::size_t>(most_upper, limit) / limit + 1;
  for (; begin < limit; ++begin) {
    if (nodes_.IsUpper(begin) && left-- == 0) break;
    if (begin % kNodesPerScan != 0) continue;
    lock.unlock();
    lock.lock();
  }
  return begin;
}

// It need not be taken in one step. A node that changes meanwhile gets a record or an amendment
// too.
void Tree::CaptureSlice(const CaptureRequest& request, Capture& capture) const {
  std::vector<NodeId> unchanged;
  std::vector<NodeId> below;
  for (NodeId next = request.begin; next < request.end; unchanged.clear()) {
    const std::lock_guard lock(mutex_);
    const std::size_t stop = std::min<std::size_t>(request.end, next + kNodesPerScan);
    for (std::size_t imaged = 0; next < stop && unchanged.size() + imaged < kNodesPerSliceStep;
         ++next) {
      if (!nodes_.IsUpper(next)) continue;
      if (!nodes_[next].changed) unchanged.push_back(next);
      if (!nodes_.IsRegion(next)) continue;
      TF_CHECK(!nodes_.IsAbsent(next));
      below.clear();
      nodes_.AppendDescendants(next, below);
      ForEachFetched(below, [&](NodeId id) { EncodeNode(id, capture.images); });
      capture.regions.Add(next, capture.images.size());
      imaged += below.size();
    }
    ForEachFetched(unchanged, [&](NodeId id) { EncodeNode(id, capture.nodes); });
  }
}

Capture Tree::CaptureCheckpoint(const CaptureRequest& request) {
  std::unique_lock counting(mutex_);
  const std::size_t changed_nodes = changed_.size();
  const std::size_t slice_nodes = nodes_.region_depth() == 0 ? request.end - request.begin : 0;
  const bool saves =
      request.saves_hot_keys &&
      reads_for_changes_ <= bucket_changes_ - bucket_changes_ / kChangesPerSparedRead;
  counting.unlock();
  Capture capture;
  if (request.saves_hot_keys) capture.hot.emplace();
  capture.nodes.reserve((slice_nodes + changed_nodes / 2) * kUsualNodeBytes);
  capture.amendments.reserve(changed_nodes * kUsualNodeBytes);
  CaptureSlice(request, capture);
  if (saves) {
    capture.hot->reserve(changed_nodes * kUsualNodeBytes);
    SaveAgain(request, capture.nodes.size() + capture.images.size() + kLeastResavedBytes,
              *capture.hot);
  }

  const BothLocks locks(*this);
  const std::vector<NodeId> unsaved = std::exchange(unsaved_, {});
  if (saves) ForEachFetched(unsaved, [&](NodeId id) { Save(id, *capture.hot); });
  std::string scratch;
  ForEachFetched(changed_, [&](NodeId id) {
    const bool is_in_slice = id >= request.begin && id < request.end && nodes_.IsUpper(id);
    const bool may_amend = request.amended_position && !is_in_slice;
    if (!may_amend || !Amend(id, *request.amended_position, scratch, capture.amendments)) {
      EncodeNode(id, capture.nodes);
    }
    const Node& node = nodes_[id];
    if (!saves || !node.has_cells) return;
    const bool will_be_thinned = cache_.StandingOf(node).visiting || nodes_.IsDirty(node);
    will_be_thinned ? unsaved_.push_back(id) : Save(id, *capture.hot);
  });
  bucket_changes_ = reads_for_changes_ = 0;
  capture.tip = tip_;
  capture.key_count = key_count_;
  capture.node_count = nodes_.size();
  capture.freed.swap(freed_);
  for (const NodeId id : changed_) {
    Node& node = nodes_[id];
    node.changed = false;
    if (!nodes_.IsDirty(node)) continue;
    cache_.StandingOf(node).writing = Standing::Writing::kCaptured;
    captured_.push_back(id);
  }
  capture.changed.swap(changed_);
  capture.changed_buckets = std::exchange(changed_buckets_, 0);
  capture.changed_bytes = std::exchange(changed_bytes_, 0);
  dirty_.clear();
  return capture;
}

void Tree::Abandon(const Capture& capture) {
  const BothLocks locks(*this);
  freed_.insert(freed_.end(), capture.freed.begin(), capture.freed.end());
  changed_buckets_ += capture.changed_buckets;
  changed_bytes_ += capture.changed_bytes;
  for (const NodeId id : capture.changed) {
    MarkChanged(id);
    if (!nodes_.IsDirty(nodes_[id])) continue;
    cache_.StandingOf(nodes_[id]).writing = Standing::Writing::kNo;
    dirty_.push_back(id);
  }
  captured_.clear();
  rescued_.clear();
}

DirtyBucket Tree::CopyDirty(NodeId id) const {
  return {id, std::string(cache_.Find(nodes_[id])->body()), nodes_.SubtreeOf(nodes_[id])};
}

void Tree::Take(std::deque<NodeId>& ids, Standing::Writing from, std::size_t limit,
                std::vector<DirtyBucket>& taken) {
  for (; !ids.empty() && taken.size() < limit; ids.pop_front()) {
    const Node& node = nodes_[ids.front()];
    if (!nodes_.IsDirty(node) || cache_.StandingOf(node).writing != from) continue;
    cache_.StandingOf(node).writing = Standing::Writing::kCopied;
    taken.push_back(CopyDirty(ids.front()));
  }
}

std::vector<DirtyBucket> Tree::TakeCaptured(std::size_t limit) {
  std::vector<DirtyBucket> taken;
  const BothLocks locks(*this);
  for (; !rescued_.empty() && taken.size() < limit; rescued_.pop_back()) {
    taken.push_back(std::move(rescued_.back()));
  }
  Take(captured_, Standing::Writing::kCaptured, limit, taken);
  return taken;
}

std::vector<DirtyBucket> Tree::TakeDirty(std::size_t limit) {
  std::vector<DirtyBucket> taken;
  const BothLocks locks(*this);
  Take(dirty_, Standing::Writing::kNo, limit, taken);
  return taken;
}

void Tree::Written(std::span<const DirtyBucket> buckets, std::span<const PageAddress> pages) {
  const BothLocks locks(*this);
  const std::size_t limit_bytes = CacheLimit();
  for (std::size_t i = 0; i < buckets.size(); ++i) {
    const NodeId id = buckets[i].node;
    Node& node = nodes_[id];
    if (!node.has_cells || cache_.StandingOf(node).writing != Standing::Writing::kCopied) {
      freed_.push_back(pages[i]);
      dirty_.push_back(id);
      continue;
    }
    cache_.StandingOf(node).writing = Standing::Writing::kNo;
    dirty_bytes_ -= cache_.BytesOf(node);
    nodes_.SetPage(node, pages[i]);
    evictor_.AddVisitor(id, limit_bytes);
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
      if (nodes_[next].inner) continue;
      const PageAddress page = nodes_.PageOf(nodes_[next]);
      if (page == PageAddress{} || !files[page.file()]) continue;
      found.push_back(pages_.Hold(next, page));
      bytes += page.length();
    }
  }
  return found;
}

bool Tree::IsPageOf(NodeId id, PageAddress page) const {
  const std::lock_guard lock(mutex_);
  return id < nodes_.size() && !nodes_[id].inner && nodes_.PageOf(nodes_[id]) == page;
}

void Tree::Moved(std::span<const PageHandle> from, std::span<const PageAddress> to) {
  const BothLocks locks(*this);
  for (std::size_t i = 0; i < from.size(); ++i) {
    Node& node = nodes_[from[i].node];
    if (node.inner || nodes_.PageOf(node) != from[i].address) {
      freed_.push_back(to[i]);
      continue;
    }
    freed_.push_back(from[i].address);
    nodes_.SetPage(node, to[i]);
    if (node.has_cells) cache_.StandingOf(node).saved = Standing::Saved::kNo;
    MarkChanged(from[i].node);
  }
}

}  // namespace tallyfold::paged
