// What the tree lets into its cache, and how it keeps that within its memory.

#include <algorithm>
#include <utility>

#include "base/allocator.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {
namespace {

// A tree that outgrows its memory still needs some cache to work at all.
constexpr std::size_t kMemoryPerLeastCacheByte = 8;
// A full cache is always a little under its limit, so only what lies beyond this part is room.
constexpr std::size_t kCachePerUnsparedByte = 8;
// Deltas must fit a start with less memory too, so they stay within a few bytes a key.
constexpr std::size_t kLongestWholeDeltaBytes = 192;

}  // namespace

std::size_t Tree::MemoryBeside(std::size_t bytes) const {
  const std::size_t taken =
      bytes + nodes_.memory_bytes() + images_bytes_ + set_aside_bytes_ + pool_.slack_bytes();
  return std::max(memory_bytes_ - std::min(memory_bytes_, taken),
                  memory_bytes_ / kMemoryPerLeastCacheByte + 1);
}

std::size_t Tree::CacheRoom() const {
  const std::size_t limit_bytes = CacheLimit() - CacheLimit() / kCachePerUnsparedByte;
  return limit_bytes - std::min(limit_bytes, cache_.memory_bytes());
}

// A delta is half of this on average, and there are two nodes for each bucket. So deltas take about
// a third of the cache, with their headers.
std::size_t Tree::DeltaLimit() const {
  return std::min(kLongestWholeDeltaBytes, MemoryBeside(0) * 5 / 4 / nodes_.size());
}

void Tree::SetAside(std::size_t bytes) {
  const BothLocks locks(*this);
  set_aside_bytes_ = bytes;
}

void Tree::SetLoan(std::size_t bytes) {
  const std::lock_guard layout(layout_mutex_);
  std::unique_lock lock(mutex_);
  if (std::exchange(loan_bytes_, bytes) <= bytes) return;
  lock.unlock();
  Trim();
}

bool Tree::WhollyCached() const {
  const std::lock_guard lock(mutex_);
  return 2 * cache_.whole_count() > nodes_.size() && CacheRoom() > 0;
}

void Tree::CountRead(const Node& node) {
  std::uint8_t& reads = cache_.StandingOf(node).reads;
  if (reads < UINT8_MAX) ++reads;
}

bool Tree::HasPageOf(const BucketHandle& handle) const {
  const Node& node = nodes_[handle.page.node];
  // File numbers are used again, so an address alone may by now mean another page.
  return !node.inner && nodes_.PageOf(node) == handle.page.address && pages_.Has(handle.page);
}

std::vector<BucketHandle*> Tree::Admit(std::span<BucketHandle* const> handles,
                                       Admission admission) {
  std::vector<BucketHandle*> outdated;
  const std::unique_lock layout = admission == Admission::kRead
                                      ? std::unique_lock(layout_mutex_, std::try_to_lock)
                                      : std::unique_lock(layout_mutex_);
  if (!layout.owns_lock()) return outdated;
  for (const BucketHandle* handle : handles) PrefetchLine(&nodes_[handle->page.node]);
  for (const BucketHandle* handle : handles) {
    const Node& node = nodes_[handle->page.node];
    nodes_.PrefetchDetail(node);
    if (!node.inner) cache_.Prefetch(node);
  }

  std::unique_lock lock(mutex_);
  const std::size_t limit_bytes = CacheLimit();
  if (admission == Admission::kReserved) reads_for_changes_ += handles.size();
  for (BucketHandle* handle : handles) {
    const NodeId id = handle->page.node;
    const Node& node = nodes_[id];
    const Bucket* const cached = cache_.Find(node);
    if (cached == nullptr || cached->whole == 0) {
      if (!HasPageOf(*handle)) continue;
      const bool loses_keys =
          cached != nullptr && (cached->HeldSpots() & ~handle->bucket->HeldSpots()).any();
      if (cache_.DeltaOf(node) != handle->delta || loses_keys) {
        if (admission != Admission::kReserved) continue;
        const CachePin* const pin = handle->pin;
        *handle = UnloadedHandle(id, handle->place);
        handle->pin = pin;
        outdated.push_back(handle);
        continue;
      }
      cache_.Put(id, *handle->bucket);
      if (admission != Admission::kHot) evictor_.AddVisitor(id, limit_bytes);
    }
    if (admission == Admission::kReserved) evictor_.Pin(node, *handle->pin);
  }
  lock.unlock();
  Trim();
  return outdated;
}

void Tree::Trim() {
  while (true) {
    const std::lock_guard lock(mutex_);
    if (!evictor_.ThinSome(CacheLimit(), tip_.log_position)) return;
  }
}

void Tree::EmptyCache() {
  const BothLocks locks(*this);
  recent_.clear();
  recent_bytes_ = 0;
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    if (nodes_[id].has_cells && !nodes_.IsDirty(nodes_[id])) cache_.Strip(id);
  }
  pool_.ReleaseFree();
  PurgeFreedPages();
}

}  // namespace tallyfold::paged
