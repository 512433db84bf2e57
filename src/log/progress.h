#pragma once

#include <cstdint>
#include <optional>

#include "tallyfold/types.h"

namespace tallyfold {

// A store's progress marker. It becomes durable with the store's data, never before (C1).
struct Progress {
  Version version{};
  std::uint64_t end_position = 0;
  std::uint64_t checksum = 0;  // Chained over every version up to this one.

  friend bool operator==(const Progress&, const Progress&) = default;
};

// The oldest frame that a log must keep, since sealed files have replaced those before it. It is
// all zeros until they have replaced any.
struct Horizon {
  Version version{};
  std::uint64_t position = 0;  // Where that frame starts.
  std::uint64_t checksum = 0;  // Chained over every version before it.

  std::optional<Progress> before() const {
    if (position == 0) return std::nullopt;
    return Progress{Previous(version), position, checksum};
  }
  friend bool operator==(const Horizon&, const Horizon&) = default;
};

}  // namespace tallyfold
