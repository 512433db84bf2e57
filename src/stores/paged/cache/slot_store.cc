#include "stores/paged/cache/slot_store.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/check.h"

namespace tallyfold::paged {
namespace {

// Slots grow by a word, and then by an eighth of the last power of two.
constexpr std::size_t kWordBytes = 8;
constexpr std::size_t kClassesPerDoubling = 8;
constexpr std::size_t kLeastChunkSlots = 4;
// What the general allocator and the list of chunks add to a slot that has a chunk to itself.
constexpr std::size_t kLoneSlotBytes = 16;

std::size_t StepAfter(std::size_t size_bytes) {
  return std::max(kWordBytes, std::bit_floor(size_bytes) / kClassesPerDoubling);
}

}  // namespace

SlotStore::~SlotStore() {
  for (const Class& one : classes_) {
    for (char* const chunk : one.chunks) pool_.Free(chunk, one.chunk_bytes);
  }
}

std::size_t SlotStore::ClassFor(std::size_t size_bytes) {
  const std::size_t last_byte = sizeof(Owner) + size_bytes - 1;
  const int step_bits = std::countr_zero(StepAfter(last_byte));
  const std::size_t doublings = step_bits - std::countr_zero(kWordBytes);
  return doublings * kClassesPerDoubling + (last_byte >> step_bits) + 1;
}

void SlotStore::AddClass() {
  const std::size_t slot_bytes = classes_.back().slot_bytes + StepAfter(classes_.back().slot_bytes);
  const std::uint32_t chunk_slots = ChunkPool::kChunkBytes / slot_bytes;
  if (pool_.large() && chunk_slots >= kLeastChunkSlots) {
    classes_.push_back(
        {slot_bytes, ChunkPool::kChunkBytes, ChunkPool::kChunkBytes / chunk_slots, chunk_slots});
  } else {
    classes_.push_back({slot_bytes, slot_bytes, slot_bytes + kLoneSlotBytes});
  }
}

SlotStore::Link SlotStore::Add(Owner owner, std::size_t size_bytes) {
  std::size_t number = ClassFor(size_bytes);
  while (number < classes_.size() && classes_[number].count == kClassSlots) ++number;
  TF_CHECK(number <= UINT32_MAX / kClassSlots);
  while (classes_.size() <= number) AddClass();
  Class& to = classes_[number];
  if (to.count == to.chunks.size() * to.chunk_slots) {
    to.chunks.push_back(pool_.Allocate(to.chunk_bytes));
  }
  std::memcpy(SlotAt(to, to.count), &owner, sizeof(owner));
  memory_bytes_ += to.footprint_bytes;
  return number * kClassSlots + to.count++;
}

std::optional<SlotStore::Owner> SlotStore::Remove(Link link) {
  Class& from = classes_[link / kClassSlots];
  memory_bytes_ -= from.footprint_bytes;
  std::optional<Owner> moved;
  if (--from.count != link % kClassSlots) {
    const char* const last = SlotAt(from, from.count);
    std::memcpy(&moved.emplace(), last, sizeof(Owner));
    std::memcpy(SlotAt(from, link % kClassSlots), last, from.slot_bytes);
  }
  if (from.count == (from.chunks.size() - 1) * from.chunk_slots) {
    pool_.Free(from.chunks.back(), from.chunk_bytes);
    from.chunks.pop_back();
  }
  return moved;
}

void SlotStore::Gather() {
  std::vector<char**> chunks;
  for (Class& one : classes_) {
    if (one.chunk_bytes != ChunkPool::kChunkBytes) continue;
    for (char*& chunk : one.chunks) chunks.push_back(&chunk);
  }
  pool_.Gather(chunks);
}

}  // namespace tallyfold::paged
