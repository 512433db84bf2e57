#pragma once

// Checks bytes that may be too many to hold.

#include <cstdint>
#include <functional>
#include <string_view>

#include "tallyfold/disk.h"

struct XXH3_state_s;

namespace tallyfold {

// The Checksum of bytes that come in pieces. For one thread.
class RunningChecksum {
 public:
  explicit RunningChecksum(std::uint64_t seed = 0);
  RunningChecksum(const RunningChecksum&) = delete;
  ~RunningChecksum();

  void Add(std::string_view piece);
  std::uint64_t value() const;

 private:
  XXH3_state_s* const state_;
};

// Visits what WriteCheckedFile wrote, in order and a megabyte at a time. Only the end tells whether
// they were whole, and it is kCorrupt if not.
Status ReadCheckedPieces(File& file, const std::function<void(std::string_view)>& visit);

}  // namespace tallyfold
