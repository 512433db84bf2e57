// What the tree lets into its cache, and how it keeps that within its memory.

#include <algorithm>
#include <utility>

#include "stores/paged/tree/bucket_builder.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {
namespace {

// A tree that outgrows its memory still needs some cache to work at all.
constexpr std::size_t kMemoryPerLeastCacheByte = 8;
constexpr std::size_t kMemoryPerHoleByte = 6;
constexpr std::size_t kGatheredPerThinned = 8;
// Deltas must fit a start with less memory too, so they stay within a few bytes a key.
constexpr std::size_t kLongestWholeDeltaBytes = 192;

}  // namespace

// Evicting makes more holes before it empties a slab, so only so many are paid for that way.
std::size_t Tree::HoleBytes() const {
  return std::min(pool_.hole_bytes(), memory_bytes_ / kMemoryPerHoleByte);
}

std::size_t Tree::CacheLimit() const {
  const std::size_t taken =
      nodes_.memory_bytes() + recent_bytes_ + set_aside_bytes_ + pool_.slack_bytes() + HoleBytes();
  return std::max(memory_bytes_ - std::min(memory_bytes_, taken),
                  memory_bytes_ / kMemoryPerLeastCacheByte + 1);
}

BucketCache::Budget Tree::CacheBudget() const {
  return {.limit_bytes = CacheLimit(), .dirty_bytes = dirty_bytes_};
}

// A delta is half of this on average, and there are two nodes for each bucket. So deltas take about
// a third of the cache, with their headers.
std::size_t Tree::DeltaLimit() const {
  return std::min(kLongestWholeDeltaBytes, CacheLimit() / nodes_.size());
}

bool Tree::HasPageOf(const BucketHandle& handle) const {
  const Node& node = nodes_[handle.page.node];
  // File numbers are used again, so an address alone may by now mean another page.
  return !node.inner() && node.page() == handle.page.address &&
         pages_.Hold(handle.page.node, node.page()).file == handle.page.file;
}

std::vector<BucketHandle*> Tree::Admit(std::span<BucketHandle* const> handles) {
  std::vector<BucketHandle*> outdated;
  std::vector<BucketRef> spare;
  std::unique_lock lock(mutex_);
  for (BucketHandle* handle : handles) {
    if (!HasPageOf(*handle)) continue;
    const BucketRef& cached = cache_.Find(nodes_[handle->page.node]);
    if (cached.delta() != handle->bucket->delta()) {
      outdated.push_back(handle);
    } else if (cached != nullptr && cached->whole != 0) {
      // Another thread was first. Only its copy keeps the bucket in the cache.
      spare.push_back(std::exchange(handle->bucket, cached));
    } else {
      cache_.Put(handle->page.node, handle->bucket);
    }
  }
  Trim(std::move(lock));
  return outdated;
}

void Tree::AdmitHotKeys(std::span<BucketHandle* const> handles, Warmth bar) {
  const Warmth now = heat_scale_.At(summary().tip.log_position);
  std::vector<Thinning> jobs;
  jobs.reserve(handles.size());
  for (const BucketHandle* handle : handles)
    jobs.push_back({handle->page.node, handle->bucket, bar});
  ThinBuckets(jobs, heat_scale_, now, pool_);
  std::unique_lock lock(mutex_);
  for (std::size_t i = 0; i < jobs.size(); ++i) {
    const Node& node = nodes_[jobs[i].node];
    if (HasPageOf(*handles[i]) && node.form() != Node::Form::kWhole &&
        cache_.Find(node).delta() == jobs[i].bucket->delta()) {
      cache_.PutThinned(jobs[i]);
    }
  }
  Trim(std::move(lock));
}

bool Tree::Renew(BucketHandle& handle) {
  const std::lock_guard lock(mutex_);
  if (!HasPageOf(handle)) return false;
  handle = HandleOf(handle.page.node, handle.place);
  return handle.bucket == nullptr;
}

void Tree::Trim(std::unique_lock<std::mutex> lock) {
  while (ThinSome(lock)) {
  }
}

void Tree::EmptyCache() {
  ForgetRecent();
  std::unique_lock lock(mutex_);
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    const Node& node = nodes_[id];
    if (node.inner() || node.dirty() || node.form() == Node::Form::kBare) continue;
    // The rest of the bucket can be read again from its page.
    cache_.Put(id, MakeBareBucket(pool_, cache_.Find(node).delta()));
  }
  Trim(std::move(lock));
  pool_.ReleaseEmpty();
}

bool Tree::ThinSome(std::unique_lock<std::mutex>& lock) {
  const Warmth now = heat_scale_.At(tip_.log_position);
  std::vector<Thinning> chosen = cache_.ChooseToThin(CacheBudget(), now);
  if (chosen.empty()) return false;
  lock.unlock();
  ThinBuckets(chosen, heat_scale_, now, pool_);
  lock.lock();
  for (Thinning& one : chosen) {
    if (cache_.Holds(nodes_[one.node], one.bucket)) cache_.PutThinned(one);
  }
  if (pool_.hole_bytes() > pool_.slack_bytes()) cache_.Gather(kGatheredPerThinned * chosen.size());
  return true;
}

}  // namespace tallyfold::paged
