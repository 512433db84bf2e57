#pragma once

#include <chrono>
#include <cstdint>

namespace tallyfold {

// Milliseconds since 1970, by this machine's clock.
inline std::uint64_t WallClockMs() {
  const auto ms =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  return ms > 0 ? static_cast<std::uint64_t>(ms) : 0;
}

}  // namespace tallyfold
