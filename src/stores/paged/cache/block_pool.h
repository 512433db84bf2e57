#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "base/aligned_buffer.h"

namespace tallyfold::paged {

// Memory for one shard's buckets and nodes. Each update allocates a bucket on one thread and frees
// another on some other, scattered over hundreds of megabytes, which is the worst case for both the
// general allocator and the TLB. So a large shard cuts its blocks from huge pages of its own.
// Any thread may call it. Every block must be freed before the pool is destroyed.
class BlockPool {
 public:
  // A pool that is expected to stay small just calls the general allocator.
  explicit BlockPool(std::size_t expected_bytes);
  ~BlockPool();

  // Blocks are aligned for any type, and large pooled ones start on a cache line.
  void* Allocate(std::size_t size_bytes);
  void Free(void* block, std::size_t size_bytes) { Free(block, size_bytes, Pools(size_bytes)); }
  // The same for a caller that has not kept the pool, but knows what Pools said.
  static void Free(void* block, std::size_t size_bytes, bool pooled);
  bool Pools(std::size_t size_bytes) const { return pooling_ && size_bytes <= kLargestBlockBytes; }
  // What a block of this size takes up, with its share of a slab.
  static constexpr std::size_t Footprint(std::uint32_t size_bytes) {
    if (size_bytes > kLargestBlockBytes) return size_bytes + kStepBytes;
    return kSlabBytes / ((kSlabBytes - kStepBytes) / BlockBytes(size_bytes));
  }
  // Whether moving this pooled block elsewhere would help to empty a slab.
  bool IsStray(const void* block, std::size_t size_bytes);
  // Gives the memory of the empty slabs back to the kernel.
  void ReleaseEmpty();
  // What the slabs that are in use take up beside their blocks.
  std::size_t hole_bytes() const { return hole_bytes_.load(std::memory_order_relaxed); }
  // What partly used slabs and pages take up beside the blocks.
  std::size_t slack_bytes() const { return pooling_ ? kSlackBytes : 0; }

 private:
  static constexpr std::size_t kSlabBytes = 32 << 10;
  static constexpr std::size_t kSlackBytes = 2500 << 10;
  static constexpr std::size_t kStepBytes = 64;
  static constexpr std::size_t kSmallStepBytes = 16;
  static constexpr std::size_t kLargestSmallBytes = 384;
  static constexpr std::size_t kLargestBlockBytes = 6 << 10;
  struct Slab;

  static constexpr std::size_t BlockBytes(std::size_t size_bytes) {
    return RoundUp(size_bytes, size_bytes <= kLargestSmallBytes ? kSmallStepBytes : kStepBytes);
  }
  void AddHoles(std::ptrdiff_t bytes) {
    hole_bytes_.store(hole_bytes() + bytes, std::memory_order_relaxed);
  }
  static Slab& SlabOf(const void* block);
  void AddRegion();
  Slab* TakeEmptySlab();

  const bool pooling_;
  std::atomic<std::size_t> hole_bytes_ = 0;  // Changes under mutex_.
  std::mutex mutex_;                         // Guards everything below.
  // For each size of block, the slabs that have room, in a list.
  std::array<Slab*, kLargestBlockBytes / kSmallStepBytes + 1> roomy_{};
  std::vector<void*> empty_slabs_;
  std::vector<std::span<char>> regions_;
};

}  // namespace tallyfold::paged
