#pragma once

// Keeps the logs from growing without bound. It watches a sealer that has not caught up, and
// compares the logs once an interval with the shortest that they have been since it last had.
//
//   if they are longer                     then
//   once                                   the sealer takes no rests
//   after three freeings, and are long     commits write more slowly than it frees the logs
//
// A sealer that frees nothing is stuck, which slower commits would not help.

#include <cstdint>
#include <mutex>
#include <optional>

#include "tallyfold/runtime.h"

namespace tallyfold {

// Any thread may call it.
class Backlog {
 public:
  struct Sample {
    Time at{};
    std::uint64_t written_bytes = 0;  // To the logs, ever.
    std::uint64_t kept_bytes = 0;
  };

  Backlog(Duration interval, std::uint64_t long_bytes)
      : interval_(interval), long_bytes_(long_bytes) {}

  // Comes once an interval. Says whether the sealer is losing ground.
  bool Observe(const Sample& now, bool has_caught_up);
  // How long the next commit waits. A long wait passes for a stall, so its bound starts short, and
  // doubles after each interval in which that was not enough.
  Duration Delay(const Sample& now) const;
  bool slows_commits() const;

 private:
  // What is left to wait for all that has been written. It needs the mutex.
  Duration Owed(const Sample& now) const;

  const Duration interval_;
  const std::uint64_t long_bytes_;

  mutable std::mutex mutex_;  // Guards the rest.
  std::optional<Sample> shortest_;
  Sample last_;
  int freeings_ = 0;  // The intervals since the shortest in which any log was freed.
  double allowed_bytes_per_second_ = 0;  // Zero is no limit.
  Duration carried_{};                   // What was owed at the last sample.
  Duration longest_delay_{};
};

}  // namespace tallyfold
