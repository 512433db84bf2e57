// The tree at its tip: finding buckets.

#include "stores/paged/tree/tree.h"

#include <utility>

namespace tallyfold::paged {
namespace {

// The coldest key that a cache holds then changes a few times in each half-life.
constexpr std::uint64_t kHalfLifePerMemoryByte = 16;
// A thin bucket cannot be given a new page, so it is read whole before its delta grows long.
constexpr std::size_t kLongestThinDeltaBytes = 768;
constexpr std::size_t kMostThinChanges = 64;

}  // namespace

Tree::Tree(const Place& place, PageFiles& pages, const TreeOptions& options)
    : place_(place),
      pages_(pages),
      memory_bytes_(options.memory_bytes),
      bucket_keys_(options.bucket_keys),
      heat_scale_(kHalfLifePerMemoryByte * options.memory_bytes + 1) {}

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
      .cached_bytes = cache_.memory_bytes(),
      .cache_limit_bytes = CacheLimit(),
      .cache_outgrown = cache_.outgrown(),
      .hot_key_room = cache_.HotKeyRoom(ThinLimit())};
}

void Tree::SetAside(std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  set_aside_bytes_ = bytes;
}

bool Tree::WhollyCached() const {
  const std::lock_guard lock(mutex_);
  return 2 * cache_.whole_count() > nodes_.size() && cache_.memory_bytes() < CacheLimit() / 8 * 7;
}

BucketHandle Tree::HandleOf(NodeId id, const Place& place, std::span<const std::uint64_t> tops) {
  const Node& node = nodes_[id];
  BucketHandle handle{.tree = this, .place = place, .page = {id, node.page()}};
  const BucketRef& cached = cache_.Find(node);
  if (cached != nullptr && (tops.empty() ? cached->whole != 0 : cached->Holds(tops))) {
    handle.bucket = cached;
    return handle;
  }
  handle.page = pages_.Hold(id, node.page());
  handle.partial = cached;
  handle.root = node.subtree;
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
  for (std::size_t begin = 0, end = 0; begin < tops.size(); begin = end) {
    while (end < tops.size() && found[end].id == found[begin].id) ++end;
    std::span<const std::uint64_t> own = tops.subspan(begin, end - begin);
    // Only a whole bucket can split, and when it does must not depend on what is cached.
    const Node& node = nodes_[found[begin].id];
    if (node.form() == Node::Form::kThin) {
      const Bucket& thin = *cache_.Find(node);
      if (thin.entry_count + own.size() > bucket_keys_ || own.size() > kMostThinChanges ||
          thin.delta_bytes > kLongestThinDeltaBytes) {
        own = {};
      }
    }
    located.handles.push_back(
        HandleOf(found[begin].id, Place::Of(tops[begin], found[begin].depth), own));
    located.starts.push_back(begin);
  }
  located.starts.push_back(tops.size());
  located.delta_limit_bytes = DeltaLimit();
  return located;
}

BucketHandle Tree::WholeBucketOf(std::uint64_t top) {
  const std::lock_guard lock(mutex_);
  const Reached found = nodes_.FindBuckets({&top, 1}).front();
  return HandleOf(found.id, Place::Of(top, found.depth));
}

}  // namespace tallyfold::paged
