#include "stores/paged/cache/chunk_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <functional>
#include <memory>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/shortage.h"

namespace tallyfold::paged {
namespace {

// Below this, partly used regions and chunks would be too much of the memory.
constexpr std::size_t kLeastLargeBytes = 12 << 20;
// Regions begin and end at multiples of this.
constexpr std::size_t kRegionUnitBytes = 2 << 20;
// The shard keeps less than this part of its memory outside the pool, as a rule.
constexpr std::size_t kExpectedPerSmallPagedByte = 6;

}  // namespace

ChunkPool::ChunkPool(std::size_t expected_bytes, std::size_t page_bytes)
    : large_(expected_bytes >= kLeastLargeBytes),
      page_bytes_(page_bytes),
      huge_bytes_left_(RoundDown(expected_bytes - expected_bytes / kExpectedPerSmallPagedByte,
                                 kRegionUnitBytes)) {
  TF_CHECK(kRegionUnitBytes % page_bytes == 0);
}

ChunkPool::~ChunkPool() {
  for (const std::span<char> region : regions_) munmap(region.data(), region.size());
}

// Regions come straight from the kernel. The general allocator would keep them after a rollback,
// in arenas where the next state might not find them.
void ChunkPool::AddRegion() {
  const std::size_t size_bytes = kRegionUnitBytes * (1 + regions_.size());
  const std::size_t mapped_bytes = size_bytes + kRegionUnitBytes;
  const auto map = [&] {
    return mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  };
  void* start = map();
  for (; start == MAP_FAILED; start = map()) AwaitMemory();
  region_numbers_[static_cast<char*>(start)] = regions_.size();
  regions_.emplace_back(static_cast<char*>(start), mapped_bytes);
  madvise(start, mapped_bytes, MADV_NOHUGEPAGE);
  std::size_t space_bytes = mapped_bytes;
  std::align(kRegionUnitBytes, size_bytes, start, space_bytes);
  // The first stays in small pages, so that a small state with much memory stays small. A refusal
  // costs only speed. A huge page that is larger than the unit would pass the bound on memory.
  const std::size_t huge_bytes = std::min(size_bytes, huge_bytes_left_);
  huge_bytes_left_ -= huge_bytes;
  if (regions_.size() > 1 && SystemHugePageBytes() <= kRegionUnitBytes)
    madvise(start, huge_bytes, MADV_HUGEPAGE);
  for (std::size_t end = size_bytes; end > 0; end -= kChunkBytes) {
    free_chunks_.push_back(static_cast<char*>(start) + end - kChunkBytes);
  }
}

char* ChunkPool::Allocate(std::size_t size_bytes) {
  if (!large_ || size_bytes != kChunkBytes) return static_cast<char*>(::operator new(size_bytes));
  if (free_chunks_.empty()) AddRegion();
  char* const chunk = free_chunks_.back();
  free_chunks_.pop_back();
  return chunk;
}

void ChunkPool::Free(char* chunk, std::size_t size_bytes) {
  if (!large_ || size_bytes != kChunkBytes) return ::operator delete(chunk);
  free_chunks_.push_back(chunk);
}

ChunkPool::Rank ChunkPool::RankOf(const char* chunk) const {
  return {std::prev(region_numbers_.upper_bound(chunk))->second,
          reinterpret_cast<std::uintptr_t>(chunk)};
}

void ChunkPool::SortFree() {
  std::ranges::sort(free_chunks_, std::greater(), [this](const char* one) { return RankOf(one); });
}

void ChunkPool::Gather(std::span<char**> chunks) {
  const std::size_t most = std::min(chunks.size(), free_chunks_.size());
  SortFree();
  std::ranges::partial_sort(chunks, chunks.begin() + most, std::greater(),
                            [this](char** one) { return RankOf(*one); });
  auto to = free_chunks_.rbegin();
  for (char** const from : chunks.first(most)) {
    if (RankOf(*from) < RankOf(*to)) break;
    std::memcpy(*to, *from, kChunkBytes);
    std::swap(*from, *to++);
  }
}

void ChunkPool::ReleaseFree() {
  SortFree();
  std::size_t last_number = regions_.size();
  for (auto next = free_chunks_.rbegin(); next != free_chunks_.rend();) {
    char* const run = *next;
    // The kernel would otherwise fill the gaps again, to make huge pages of them.
    if (const std::size_t number = RankOf(run).first;
        std::exchange(last_number, number) != number) {
      madvise(regions_[number].data(), regions_[number].size(), MADV_NOHUGEPAGE);
    }
    // It wipes all of any page that a range touches, and a page may hold several chunks.
    std::size_t run_bytes = 0;
    for (; next != free_chunks_.rend() && *next == run + run_bytes; ++next)
      run_bytes += kChunkBytes;
    const auto address = reinterpret_cast<std::uintptr_t>(run);
    const std::uint64_t first = RoundUp(address, page_bytes_);
    const std::uint64_t end = RoundDown(address + run_bytes, page_bytes_);
    if (first < end) madvise(run + (first - address), end - first, MADV_DONTNEED);
  }
}

}  // namespace tallyfold::paged
