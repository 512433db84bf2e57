#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>

namespace tallyfold {

// A few huge pages, lent in slots, that large writes are copied into. A direct write takes one of
// the device's descriptors for each stretch of physical memory, which on the heap is each 4 KiB. On
// a virtual disk a few such writes leave none for reads. Any thread may call it.
class WriteSlots {
 public:
  static constexpr std::size_t kSlotBytes = 64 << 10;

  // The start of some bytes, in the memory that they should be written from.
  class Staged {
   public:
    // Small writes, and those that find no slot free, are not copied. It never waits.
    Staged(WriteSlots& slots, std::span<const char> bytes);
    Staged(const Staged&) = delete;
    Staged& operator=(const Staged&) = delete;
    ~Staged();

    std::span<const char> bytes() const { return bytes_; }

   private:
    WriteSlots& slots_;
    std::uint64_t taken_ = 0;  // A bit for each slot.
    std::span<const char> bytes_;
  };

  WriteSlots() = default;
  WriteSlots(const WriteSlots&) = delete;
  WriteSlots& operator=(const WriteSlots&) = delete;
  ~WriteSlots();

 private:
  // Up to this many in a row, the lowest first, so that a quiet node touches only one huge page.
  std::uint64_t Take(std::size_t count);

  std::mutex mutex_;  // Guards everything below.
  void* mapping_ = nullptr;
  char* first_ = nullptr;
  std::uint64_t free_ = UINT64_MAX;
};

}  // namespace tallyfold
