#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/allocator.h"

namespace tallyfold::paged {

// Memory for one shard's nodes and cache. Updates are scattered over hundreds of megabytes, which
// is the worst case for the TLB, so a large shard cuts equal chunks from huge pages of its own.
// The last part is in small pages, so that a full pool has no huge page that is only partly used.
// Not thread-safe. Every chunk must be freed before the pool is destroyed.
class ChunkPool {
 public:
  static constexpr std::size_t kChunkBytes = 32 << 10;

  // A pool that is expected to stay small just calls the general allocator.
  explicit ChunkPool(std::size_t expected_bytes, std::size_t page_bytes = SystemPageBytes());
  ChunkPool(const ChunkPool&) = delete;
  ChunkPool& operator=(const ChunkPool&) = delete;
  ~ChunkPool();

  bool large() const { return large_; }

  // Any size but kChunkBytes comes from the general allocator.
  char* Allocate(std::size_t size_bytes);
  void Free(char* chunk, std::size_t size_bytes);

  // Moves the last of these chunks into the first free ones, and changes their pointers. Releasing
  // what is then free breaks up no huge page but those at the end.
  void Gather(std::span<char**> chunks);
  // Gives back to the kernel each page that holds only free chunks.
  void ReleaseFree();

  // What partly used chunks take up: half of one for each size of record.
  std::size_t slack_bytes() const { return large_ ? kSlackBytes : 0; }

 private:
  static constexpr std::size_t kSlackBytes = 1 << 20;

  void AddRegion();
  // Its region's number, and its address. A new pool gives its chunks out in this order.
  using Rank = std::pair<std::size_t, std::uintptr_t>;
  Rank RankOf(const char* chunk) const;
  // So that the first is given out next.
  void SortFree();

  const bool large_;
  const std::size_t page_bytes_;
  std::size_t huge_bytes_left_;  // How much more may lie in huge pages.
  std::vector<char*> free_chunks_;
  std::vector<std::span<char>> regions_;
  std::map<const char*, std::size_t> region_numbers_;  // By where they start.
};

// An array that grows without moving its items, or holding room for as many again.
template <typename Item>
class ChunkedArray {
 public:
  explicit ChunkedArray(ChunkPool& pool) : pool_(pool) {}
  ChunkedArray(const ChunkedArray&) = delete;
  ChunkedArray& operator=(const ChunkedArray&) = delete;
  ~ChunkedArray() {
    for (Item* chunk : chunks_) pool_.Free(reinterpret_cast<char*>(chunk), ChunkPool::kChunkBytes);
  }

  std::size_t size() const { return size_; }
  std::size_t memory_bytes() const { return size_ * sizeof(Item); }

  Item& operator[](unsigned index) { return chunks_[index / kPerChunk][index % kPerChunk]; }
  const Item& operator[](unsigned index) const {
    return chunks_[index / kPerChunk][index % kPerChunk];
  }

  void GrowTo(std::size_t size) {
    while (size_ < size) {
      if (size_ / kPerChunk == chunks_.size()) {
        chunks_.push_back(reinterpret_cast<Item*>(pool_.Allocate(ChunkPool::kChunkBytes)));
      }
      const std::size_t count = std::min(size - size_, kPerChunk - size_ % kPerChunk);
      std::uninitialized_value_construct_n(&(*this)[size_], count);
      size_ += count;
    }
  }
  // It keeps its chunks.
  void ShrinkTo(std::size_t size) { size_ = size; }

 private:
  static_assert(std::is_trivially_destructible_v<Item>);
  static constexpr unsigned kPerChunk = ChunkPool::kChunkBytes / sizeof(Item);

  ChunkPool& pool_;
  std::vector<Item*> chunks_;
  std::size_t size_ = 0;
};

}  // namespace tallyfold::paged
