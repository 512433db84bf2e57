#pragma once

// A block is too wide if the buckets that it touches, old and new, would take too much of the
// memory. It then goes through a few shards at a time, and leaves no bucket behind.

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "tallyfold/types.h"

namespace tallyfold::paged {

// What a block holds in buckets for each key that it touches, or if it touches them all, for each
// key of the state.
inline constexpr std::uint64_t kBytesPerTouchedKey = 6 << 10;
inline constexpr std::uint64_t kBytesPerRewrittenKey = 256;
// A process has about this much beside its state for blocks, and at least the second.
inline constexpr std::uint64_t kMemoryPerSpareByte = 3;
inline constexpr std::uint64_t kLeastRoomBytes = 48 << 20;

inline bool IsTooWide(std::uint64_t memory_bytes, std::size_t touched_keys,
                      std::uint64_t state_keys) {
  const std::uint64_t bytes =
      std::min(touched_keys * kBytesPerTouchedKey, state_keys * kBytesPerRewrittenKey);
  return bytes > std::max(memory_bytes / 2, kLeastRoomBytes);
}

// How many shards may work at once on a block that is too wide. Zero stands for one.
inline std::size_t WideBlockThreads(std::uint64_t memory_bytes, std::size_t touched_keys) {
  return memory_bytes / kMemoryPerSpareByte / (touched_keys / kShardCount * kBytesPerTouchedKey);
}

}  // namespace tallyfold::paged
