#include "disk/write_slots.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>

#include "base/allocator.h"

namespace tallyfold {
namespace {

constexpr std::size_t kSlotCount = 64;
constexpr std::size_t kPoolBytes = kSlotCount * WriteSlots::kSlotBytes;
constexpr std::size_t kMappedBytes = kPoolBytes + kHugePageBytes;
constexpr std::size_t kLeastCopiedBytes = 16 << 10;
// One write leaves some for the others.
constexpr std::size_t kMostSlotsOfAWrite = 16;

}  // namespace

WriteSlots::~WriteSlots() {
  if (mapping_ != nullptr) munmap(mapping_, kMappedBytes);
}

std::uint64_t WriteSlots::Take(std::size_t count) {
  const std::lock_guard lock(mutex_);
  if (mapping_ == nullptr) {
    void* start =
        mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) return 0;
    mapping_ = start;
    std::size_t space_bytes = kMappedBytes;
    first_ = static_cast<char*>(std::align(kHugePageBytes, kPoolBytes, start, space_bytes));
    madvise(first_, kPoolBytes, MADV_HUGEPAGE);  // A refusal costs only speed.
  }
  for (; count > 0; count /= 2) {
    const std::uint64_t lowest = (std::uint64_t{1} << count) - 1;
    for (std::size_t first = 0; first + count <= kSlotCount; ++first) {
      const std::uint64_t row = lowest << first;
      if ((free_ & row) != row) continue;
      free_ ^= row;
      return row;
    }
  }
  return 0;
}

WriteSlots::Staged::Staged(WriteSlots& slots, std::span<const char> bytes)
    : slots_(slots), bytes_(bytes) {
  if (bytes.size() < kLeastCopiedBytes) return;
  taken_ = slots.Take(std::min((bytes.size() + kSlotBytes - 1) / kSlotBytes, kMostSlotsOfAWrite));
  if (taken_ == 0) return;
  char* const copy = slots.first_ + std::countr_zero(taken_) * kSlotBytes;
  bytes_ = {copy, std::min(bytes.size(), std::popcount(taken_) * kSlotBytes)};
  std::memcpy(copy, bytes.data(), bytes_.size());
}

WriteSlots::Staged::~Staged() {
  if (taken_ == 0) return;
  const std::lock_guard lock(slots_.mutex_);
  slots_.free_ |= taken_;
}

}  // namespace tallyfold
