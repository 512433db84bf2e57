#pragma once

// The code for particular processors beneath sha256_lanes.h.

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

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

// Whole blocks are read where they lie. The rest of a message is copied out to be padded.
class PaddedMessages {
 public:
  void Set(std::size_t lane, const MessageJob& job) {
    const std::size_t rest = job.size % kBlockBytes;
    messages_[lane] = reinterpret_cast<const std::uint8_t*>(job.data);
    whole_bytes_[lane] = job.size - rest;
    auto& tail = tails_[lane];
    std::memset(tail.data(), 0, kBlockBytes);
    std::memset(tail.data() + kBlockBytes, 0, kBlockBytes);
    if (rest != 0) std::memcpy(tail.data(), job.data + whole_bytes_[lane], rest);
    tail[rest] = 0x80;
    const std::uint64_t bits = __builtin_bswap64(job.size * 8);
    std::memcpy(&tail[BlockCount(rest) * kBlockBytes - sizeof(bits)], &bits, sizeof(bits));
  }

  const std::uint8_t* BlockAt(std::size_t lane, std::size_t offset) const {
    return offset < whole_bytes_[lane] ? messages_[lane] + offset
                                       : &tails_[lane][offset - whole_bytes_[lane]];
  }

 private:
  alignas(64) std::array<std::array<std::uint8_t, 2 * kBlockBytes>, kMaxLanes> tails_;
  std::array<const std::uint8_t*, kMaxLanes> messages_;
  std::array<std::size_t, kMaxLanes> whole_bytes_;
};

// Each function takes from one job to `lanes` jobs, under the rules of sha256_lanes.h.
struct Kernel {
  // Zero if this processor cannot run it, or not as fast as OpenSSL.
  std::size_t lanes = 0;
  // Fewer jobs than this are faster one by one.
  std::size_t least_jobs = 0;
  void (*hash_nodes)(std::uint8_t tag, std::span<const NodeJob> jobs) = nullptr;
  // The messages have one BlockCount.
  void (*hash_messages)(std::span<const MessageJob> jobs) = nullptr;
};

// One message in each 32-bit lane of the widest vectors.
Kernel VectorKernel();
// Two messages at a time through x86's SHA instructions.
Kernel InstructionKernel();

}  // namespace tallyfold::sha256_kernel
