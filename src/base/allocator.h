#pragma once

// What the process's allocator keeps of the memory that was freed. Only jemalloc is steered, and
// with any other these do nothing. Any thread may call them.

#include <cstdint>

namespace tallyfold {

// Zero where it cannot be read.
std::uint64_t ResidentBytes();

// Gives the freed pages back to the kernel now.
void PurgeFreedPages();

// While one exists, pages go back as soon as they are freed. That costs time.
class EagerPurging {
 public:
  EagerPurging();
  EagerPurging(const EagerPurging&) = delete;
  ~EagerPurging();
};

}  // namespace tallyfold
