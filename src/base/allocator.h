#pragma once

// What the process's allocator keeps of the memory that was freed. Only jemalloc is steered, and
// with any other the functions that steer it do nothing. Any thread may call them.

#include <cstddef>
#include <cstdint>

namespace tallyfold {

// The kernel maps and releases memory only in whole pages of this size. On arm64 it can be 64 KiB.
std::size_t SystemPageBytes();
// It follows from the size of a page, and can be 512 MiB. Zero if the kernel makes none.
std::size_t SystemHugePageBytes();

// Zero where it cannot be read.
std::uint64_t ResidentBytes();

// Gives the freed pages back to the kernel now.
void PurgeFreedPages();

// A huge page makes megabytes resident for the sake of one byte, so a bound on memory holds only if
// they go to those who ask. jemalloc should have `thp:never`, or else nobody gets any.
void RefuseUnaskedHugePages();
// The same for a new thread's stack, which Linux spares by itself only since 6.7.
void KeepStackInSmallPages();

// While one exists, pages go back as soon as they are freed. That costs time.
class EagerPurging {
 public:
  EagerPurging();
  EagerPurging(const EagerPurging&) = delete;
  ~EagerPurging();
};

}  // namespace tallyfold
