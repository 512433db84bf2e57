// What the tree lets into its cache, and how it keeps that within its memory.

#include <algorithm>
#include <utility>

#include "stores/paged/tree/bucket_builder.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {
namespace {

// A tree that outgrows its memory still needs some cache to work at all.
constexpr std::size_t kMemoryPerLeastCacheByte = 8;
// The slabs' holes usually take the first part. Evicting makes more of them before it empties a
// slab, so they are paid for only up to the second.
constexpr std::size_t kMemoryPerUsualHoleByte = 12;
constexpr std::size_t kMemoryPerHoleByte = 6;
// Hot keys leave this part to the buckets that blocks read and replace.
constexpr std::size_t kMemoryPerWorkingByte = 10;
constexpr std::size_t kGatheredPerThinned = 8;
// Deltas must fit a start with less memory too, so they stay within a few bytes a key.
constexpr std::size_t kLongestWholeDeltaBytes = 192;

}  // namespace

std::size_t Tree::MemoryBeside(std::size_t bytes) const {
  const std::size_t taken = bytes + nodes_.memory_bytes() + set_aside_bytes_ + pool_.slack_bytes();
  return std::max(memory_bytes_ - std::min(memory_bytes_, taken),
                  memory_bytes_ / kMemoryPerLeastCacheByte + 1);
}

std::size_t Tree::CacheLimit() const {
  return MemoryBeside(recent_bytes_ +
                      std::min(pool_.hole_bytes(), memory_bytes_ / kMemoryPerHoleByte));
}

// It depends on nothing that comes and goes, or each burst would cost the cache its hot keys.
std::size_t Tree::ThinLimit() const {
  return MemoryBeside(memory_bytes_ / kMemoryPerUsualHoleByte +
                      memory_bytes_ / kMemoryPerWorkingByte);
}

BucketCache::Budget Tree::CacheBudget() const {
  return {.limit_bytes = CacheLimit(), .thin_bytes = ThinLimit()};
}

// A delta is half of this on average, and there are two nodes for each bucket. So deltas take about
// a third of the cache, with their headers.
std::size_t Tree::DeltaLimit() const {
  return std::min(kLongestWholeDeltaBytes, ThinLimit() / nodes_.size());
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
