#include "stores/paged/cache/block_pool.h"

#include <sys/mman.h>

#include <memory>
#include <new>
#include <utility>

#include "base/allocator.h"
#include "base/check.h"
#include "stores/paged/tree/prefetch.h"

namespace tallyfold::paged {
namespace {

// Below this, partly used regions and slabs would be too much of the memory.
constexpr std::size_t kLeastPooledBytes = 12 << 20;
constexpr std::size_t kSlabPerHoleByte = 8;

struct FreeBlock {
  FreeBlock* next;
};

}  // namespace

// Blocks of one size follow this header. A slab that empties may be given another size, since
// buckets grow as their keys gain history.
struct alignas(64) BlockPool::Slab {
  BlockPool* pool;
  Slab* previous = nullptr;
  Slab* next = nullptr;
  FreeBlock* free_blocks = nullptr;
  std::uint32_t untouched_offset = sizeof(Slab);
  std::uint32_t used_blocks = 0;

  bool HasRoom(std::size_t block_bytes) const {
    return free_blocks != nullptr || untouched_offset + block_bytes <= kSlabBytes;
  }
  void Link(Slab*& head) {
    previous = nullptr;
    next = std::exchange(head, this);
    if (next != nullptr) next->previous = this;
  }
  void Unlink(Slab*& head) {
    (previous != nullptr ? previous->next : head) = next;
    if (next != nullptr) next->previous = previous;
  }
};

BlockPool::BlockPool(std::size_t expected_bytes) : pooling_(expected_bytes >= kLeastPooledBytes) {}

BlockPool::~BlockPool() {
  for (const std::span<char> region : regions_) munmap(region.data(), region.size());
}

// Regions come straight from the kernel. The general allocator would keep them after a rollback,
// in arenas where the next state might not find them.
void BlockPool::AddRegion() {
  const std::size_t size_bytes = kHugePageBytes * (1 + regions_.size());
  const std::size_t mapped_bytes = size_bytes + kHugePageBytes;
  void* start =
      mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TF_CHECK(start != MAP_FAILED);
  regions_.emplace_back(static_cast<char*>(start), mapped_bytes);
  madvise(start, mapped_bytes, MADV_NOHUGEPAGE);
  std::size_t space_bytes = mapped_bytes;
  std::align(kHugePageBytes, size_bytes, start, space_bytes);
  // The first stays in small pages, so that a small state with much memory stays small. A refusal
  // costs only speed.
  if (regions_.size() > 1) madvise(start, size_bytes, MADV_HUGEPAGE);
  for (std::size_t end = size_bytes; end > 0; end -= kSlabBytes) {
    empty_slabs_.push_back(static_cast<char*>(start) + end - kSlabBytes);
  }
}

void BlockPool::ReleaseEmpty() {
  const std::lock_guard lock(mutex_);
  // The kernel would otherwise fill the gaps again, to make huge pages of them.
  for (const std::span<char> region : regions_)
    madvise(region.data(), region.size(), MADV_NOHUGEPAGE);
  for (void* const slab : empty_slabs_) madvise(slab, kSlabBytes, MADV_DONTNEED);
  // Large blocks, and all of a small pool's, came from the general allocator.
  PurgeFreedPages();
}

BlockPool::Slab* BlockPool::TakeEmptySlab() {
  if (empty_slabs_.empty()) AddRegion();
  Slab* const slab = new (empty_slabs_.back()) Slab{this};
  empty_slabs_.pop_back();
  return slab;
}

void* BlockPool::Allocate(std::size_t size_bytes) {
  if (!Pools(size_bytes)) return ::operator new(size_bytes);
  const std::size_t block_bytes = BlockBytes(size_bytes);
  const std::lock_guard lock(mutex_);
  Slab*& head = roomy_[block_bytes / kSmallStepBytes];
  if (head == nullptr) TakeEmptySlab()->Link(head);
  Slab& slab = *head;
  void* block = slab.free_blocks;
  if (block != nullptr) {
    slab.free_blocks = slab.free_blocks->next;
  } else {
    block = reinterpret_cast<char*>(&slab) + slab.untouched_offset;
    slab.untouched_offset += block_bytes;
  }
  AddHoles((slab.used_blocks++ == 0 ? kSlabBytes : 0) - Footprint(block_bytes));
  if (!slab.HasRoom(block_bytes)) slab.Unlink(head);
  if (head != nullptr && head->free_blocks != nullptr) {
    PrefetchMemory(head->free_blocks, block_bytes);
    __builtin_prefetch(head->next);
  }
  return block;
}

BlockPool::Slab& BlockPool::SlabOf(const void* block) {
  const std::size_t offset = reinterpret_cast<std::uintptr_t>(block) % kSlabBytes;
  return *reinterpret_cast<Slab*>(const_cast<char*>(static_cast<const char*>(block)) - offset);
}

bool BlockPool::IsStray(const void* block, std::size_t size_bytes) {
  const Slab& slab = SlabOf(block);
  const std::lock_guard lock(mutex_);
  // The first slab with room is the one that is being filled.
  return slab.previous != nullptr &&
         slab.used_blocks * Footprint(size_bytes) < kSlabBytes - kSlabBytes / kSlabPerHoleByte;
}

void BlockPool::Free(void* block, std::size_t size_bytes, bool pooled) {
  if (!pooled) return ::operator delete(block);
  const std::size_t block_bytes = BlockBytes(size_bytes);
  Slab& slab = SlabOf(block);
  BlockPool& pool = *slab.pool;
  const std::lock_guard lock(pool.mutex_);
  Slab*& head = pool.roomy_[block_bytes / kSmallStepBytes];
  if (!slab.HasRoom(block_bytes)) slab.Link(head);
  slab.free_blocks = new (block) FreeBlock{slab.free_blocks};
  pool.AddHoles(Footprint(block_bytes) - (--slab.used_blocks == 0 ? kSlabBytes : 0));
  if (slab.used_blocks > 0) return;
  slab.Unlink(head);
  pool.empty_slabs_.push_back(&slab);
}

}  // namespace tallyfold::paged
