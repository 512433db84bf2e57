#pragma once

#include <cstdint>

#include "base/check.h"

namespace tallyfold {

// The largest part of a ledger that a command can copy within its bound on memory.
class ReplyRoom {
 public:
  // As it came, parsed, and decoded or encoded again.
  static constexpr std::uint64_t kCopies = 3;

  explicit ReplyRoom(std::uint64_t memory_bytes) : memory_bytes_(memory_bytes) {}

  std::uint64_t most_bytes() const {
    return memory_bytes_ > kOwnBytes + kCopies ? (memory_bytes_ - kOwnBytes) / kCopies : 1;
  }

  // kInvalid, with the memory that a reply of this size needs.
  Status Check(std::uint64_t bytes) const {
    if (bytes <= most_bytes()) return {};
    return Error(Code::kInvalid,
                 "a large version needs more memory: run the command again with --memory {}MiB",
                 ((kOwnBytes + kCopies * bytes) >> 20) + 1);
  }

 private:
  static constexpr std::uint64_t kOwnBytes = 44 << 20;

  std::uint64_t memory_bytes_;
};

}  // namespace tallyfold
