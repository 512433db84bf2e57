// The tree for the checkpointer: capturing nodes, and learning where their pages are.

#include <algorithm>
#include <utility>

#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {
namespace {

// A scan of the nodes lets others have the lock after this many, and a slice after this many.
constexpr std::size_t kNodesPerScan = 16384;
constexpr std::size_t kNodesPerSliceStep = 512;
constexpr std::size_t kNodesPerFetch = 32;

}  // namespace

// The nodes, their slots and their deltas are each fetched side by side.
void Tree::EncodeNodes(std::span<const NodeId> ids, std::string& out) const {
  while (!ids.empty()) {
    const auto group = ids.first(std::min(ids.size(), kNodesPerFetch));
    ids = ids.subspan(group.size());
    for (const NodeId id : group) PrefetchMemory(&nodes_[id], sizeof(Node));
    for (const NodeId id : group) {
      nodes_[id].inner() ? nodes_.PrefetchChain(nodes_[id]) : cache_.PrefetchSlot(nodes_[id]);
    }
    const auto bucket_of = [&](NodeId id) {
      return nodes_[id].inner() ? nullptr : cache_.Find(nodes_[id]).get();
    };
    const auto delta_of = [&](NodeId id) {
      return bucket_of(id) != nullptr ? bucket_of(id)->delta() : "";
    };
    for (const NodeId id : group) PrefetchLine(bucket_of(id));
    for (const NodeId id : group) PrefetchMemory(delta_of(id).data(), delta_of(id).size());
    for (const NodeId id : group) {
      if (!nodes_[id].dirty()) nodes_.Encode(id, delta_of(id), out);
    }
  }
}

Capture Tree::CaptureCheckpoint(NodeId begin, NodeId end) {
  // The slice need not be taken in one step. A node that changes meanwhile is taken again below.
  std::string nodes;
  for (std::vector<NodeId> unchanged; begin < end; unchanged.clear()) {
    const std::lock_guard lock(mutex_);
    for (; begin < end && unchanged.size() < kNodesPerSliceStep; ++begin) {
      if (!nodes_[begin].changed) unchanged.push_back(begin);
    }
    EncodeNodes(unchanged, nodes);
  }
  nodes.reserve(nodes.size() * 5 / 2);

  const std::lock_guard lock(mutex_);
  Capture capture{
      .tip = tip_, .key_count = key_count_, .node_count = nodes_.size(), .nodes = std::move(nodes)};
  capture.freed.swap(freed_);
  EncodeNodes(changed_, capture.nodes);
  for (const NodeId id : changed_) {
    Node& node = nodes_[id];
    node.changed = false;
    if (node.dirty()) capture.dirty.push_back({id, cache_.Find(node), node.subtree});
  }
  changed_.clear();
  changed_buckets_ = changed_bytes_ = taken_nodes_ = 0;
  return capture;
}

std::vector<DirtyBucket> Tree::TakeDirty(std::size_t limit) {
  std::vector<DirtyBucket> taken;
  const std::lock_guard lock(mutex_);
  while (taken_nodes_ < changed_.size() && taken.size() < limit) {
    const NodeId id = changed_[taken_nodes_++];
    const Node& node = nodes_[id];
    if (node.dirty() && !cache_.IsHot(node)) taken.push_back({id, cache_.Find(node)});
  }
  return taken;
}

std::vector<DirtyBucket> Tree::TakeAnyDirty(std::size_t& next, std::size_t limit) {
  std::vector<DirtyBucket> taken;
  const std::lock_guard lock(mutex_);
  for (; next < changed_.size() && taken.size() < limit; ++next) {
    const Node& node = nodes_[changed_[next]];
    if (node.dirty()) taken.push_back({changed_[next], cache_.Find(node)});
  }
  return taken;
}

void Tree::Written(std::span<const DirtyBucket> buckets, std::span<const PageAddress> pages) {
  const std::lock_guard lock(mutex_);
  for (std::size_t i = 0; i < buckets.size(); ++i) {
    Node& node = nodes_[buckets[i].node];
    if (cache_.Holds(node, buckets[i].bucket)) {
      dirty_bytes_ -= buckets[i].bucket->memory_bytes();
      node.location = pages[i].word;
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
