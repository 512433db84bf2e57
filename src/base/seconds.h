#pragma once

// Durations as fractional seconds, for rates and reports.

#include <chrono>

#include "tallyfold/runtime.h"

namespace tallyfold {

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// Rounds to the nearest nanosecond. The result must fit: a Duration holds about 292 years.
constexpr Duration FromSeconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace tallyfold
