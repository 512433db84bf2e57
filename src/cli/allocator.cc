#include "cli/allocator.h"

#include <cstddef>

// Null under a sanitizer, whose allocator takes the place of jemalloc.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, std::size_t* old_size,
                                     void* new_value, std::size_t new_size);

namespace tallyfold {

void PurgeAllocator() {
  // 4096 is jemalloc's number for all the arenas.
  if (mallctl != nullptr) mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
}

}  // namespace tallyfold
