#pragma once

// The vector code beneath sha256_lanes.h. Each call runs one message in each lane.

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "merkle/sha256_lanes.h"

namespace tallyfold::sha256_kernel {

inline constexpr std::size_t kMaxLanes = 16;
inline constexpr std::size_t kBlockBytes = 64;

// How many blocks a message takes once it is padded.
constexpr std::size_t BlockCount(std::size_t message_bytes) {
  return (message_bytes + 8) / kBlockBytes + 1;
}

struct MessageJob {
  const char* data;
  std::size_t size;
  Hash* out;
};

// Zero where the vectors are too narrow to beat OpenSSL, and then the others must not be called.
std::size_t LaneCount();

// Each takes from one job to LaneCount() jobs, and reads all its input before it writes.
void HashNodes(std::uint8_t tag, std::span<const NodeJob> jobs);
// The messages have one BlockCount.
void HashMessages(std::span<const MessageJob> jobs);

}  // namespace tallyfold::sha256_kernel
