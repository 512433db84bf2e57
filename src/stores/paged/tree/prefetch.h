#pragma once

#include <cstddef>
#include <cstdint>

namespace tallyfold::paged {

// Starts bringing memory into the processor's cache. An update touches a few dozen lines that are
// scattered over all the state, so its cost is mostly how many of those misses overlap.
inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address);
  // Without this, g++ finds that a function which only prefetches has no effect, and drops its
  // calls.
  asm volatile("");
}

inline void PrefetchMemory(const void* start, std::size_t size_bytes) {
  constexpr std::size_t kCacheLineBytes = 64;
  const auto address = reinterpret_cast<std::uintptr_t>(start);
  for (auto line = address - address % kCacheLineBytes; line < address + size_bytes;
       line += kCacheLineBytes) {
    PrefetchLine(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
  }
}

}  // namespace tallyfold::paged
