#pragma once

#include <array>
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

  // Blocks are aligned for any type, and pooled ones start on a cache line.
  void* Allocate(std::size_t size_bytes);
  void Free(void* block, std::size_t size_bytes);
  // What a block of this size takes up, with its share of a slab.
  static constexpr std::size_t Footprint(std::uint32_t size_bytes) {
    if (size_bytes > kLargestBlockBytes) return size_bytes + kStepBytes;
    return kSlabBytes / ((kSlabBytes - kStepBytes) / RoundUp(size_bytes, kStepBytes));
  }
  // What partly used slabs and pages take up beside the blocks.
  std::size_t slack_bytes() const { return pooling_ ? kSlackBytes : 0; }

 private:
  static constexpr std::size_t kSlabBytes = 32 << 10;
  static constexpr std::size_t kSlackBytes = 2500 << 10;
  static constexpr std::size_t kStepBytes = 64;
  static constexpr std::size_t kLargestBlockBytes = 6 << 10;
  struct Slab;

  bool Pools(std::size_t size_bytes) const { return pooling_ && size_bytes <= kLargestBlockBytes; }
  void AddRegion();
  Slab* TakeEmptySlab();

  const bool pooling_;
  std::mutex mutex_;  // Guards everything below.
  // For each size of block, the slabs that have room, in a list.
  std::array<Slab*, kLargestBlockBytes / kStepBytes + 1> roomy_{};
  std::vector<void*> empty_slabs_;
  std::vector<std::span<char>> regions_;
};

}  // namespace tallyfold::paged
