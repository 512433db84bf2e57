#pragma once

// Records of any size, with no holes between them. Each size class is a dense array of equal
// slots, and the last record of a class moves into the slot of one that goes. So a pointer to a
// record lasts only until the next Remove or Gather, and each record starts with the number of its
// owner.

#include <cstdint>
#include <optional>
#include <vector>

#include "stores/paged/cache/chunk_pool.h"

namespace tallyfold::paged {

// Not thread-safe.
class SlotStore {
 public:
  // A size class above an index. Zero is no record's.
  using Link = std::uint32_t;
  using Owner = std::uint32_t;

  explicit SlotStore(ChunkPool& pool) : pool_(pool) {}
  SlotStore(const SlotStore&) = delete;
  SlotStore& operator=(const SlotStore&) = delete;
  ~SlotStore();

  // The record's bytes are not initialised, and are aligned to four.
  Link Add(Owner owner, std::size_t size_bytes);
  // Returns the owner whose record has this link from now on, if one moved.
  std::optional<Owner> Remove(Link link);
  // Moves records so that the pool's free chunks lie at its end. Every link stays as it is.
  void Gather();

  char* At(Link link) const { return SlotAt(ClassOf(link), link % kClassSlots) + sizeof(Owner); }
  // Whether a record of this size would take the same size of slot.
  static bool Suits(Link link, std::size_t size_bytes) {
    return link / kClassSlots == ClassFor(size_bytes);
  }
  // The slot with its share of a chunk.
  std::size_t Footprint(Link link) const { return ClassOf(link).footprint_bytes; }
  std::size_t memory_bytes() const { return memory_bytes_; }

 private:
  static constexpr Link kClassSlots = 1 << 24;

  struct Class {
    std::size_t slot_bytes = 0;
    std::size_t chunk_bytes = 0;
    std::size_t footprint_bytes = 0;
    std::uint32_t chunk_slots = 1;
    std::uint32_t count = 0;
    std::vector<char*> chunks;
  };

  static std::size_t ClassFor(std::size_t size_bytes);
  const Class& ClassOf(Link link) const { return classes_[link / kClassSlots]; }
  static char* SlotAt(const Class& of, std::uint32_t index) {
    return of.chunks[index / of.chunk_slots] + index % of.chunk_slots * of.slot_bytes;
  }
  void AddClass();

  ChunkPool& pool_;
  std::vector<Class> classes_{1};
  std::size_t memory_bytes_ = 0;
};

}  // namespace tallyfold::paged
