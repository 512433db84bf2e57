#pragma once

// What the process's allocator keeps of the memory that was freed. Only jemalloc is steered, and
// with any other the functions that steer it do nothing. Any thread may call them.

#include <cstddef>
#include <cstdint>

namespace tallyfold {

inline constexpr std::size_t kHugePageBytes = 2 << 20;

// Zero where it cannot be read.
std::uint64_t ResidentBytes();

// Gives the freed pages back to the kernel now.
void PurgeFreedPages();

// A huge page makes 2 MiB resident for the sake of one byte, so a bound on memory holds only if
// they go to those who ask. jemalloc should have `thp:never`, or
// else nobody gets any.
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
