#pragma once

#include <cstdint>

#include "tallyfold/types.h"

namespace tallyfold {

// A store's progress marker. It becomes durable with the store's data, never before (C1).
struct Progress {
  Version version{};
  std::uint64_t end_position = 0;
  std::uint64_t checksum = 0;  // Chained over every version up to this one.

  friend bool operator==(const Progress&, const Progress&) = default;
};

}  // namespace tallyfold
