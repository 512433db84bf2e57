#pragma once

// Keeps the logs from growing without bound. It measures how far the unsealed logs have grown past
// the shortest that they have been, so old logs on which the sealer gains do not count.
//
//   growth, in ceilings   commits may write
//   up to 1               as fast as they can
//   1.5                   as fast as the sealer has lately sealed
//   2 or more             half as fast
//
// Between those the time that a byte must take rises evenly, so the rate settles and has no steps.
// A sealer that gets nowhere is stuck, which slower commits would not help.

#include <cstdint>
#include <deque>
#include <optional>

#include "tallyfold/runtime.h"
#include "tallyfold/types.h"

namespace tallyfold {

// Says about how much had been written to the logs at a version, with no I/O. It keeps a note for
// each MiB that is not sealed. One thread at a time may call it.
class LogMeter {
 public:
  // Neither falls.
  void Note(Version version, std::uint64_t written_bytes);
  // It follows a Note, and forgets the notes before the version.
  std::uint64_t WrittenAt(Version version);

 private:
  struct Point {
    Version version{};
    std::uint64_t written_bytes = 0;
  };
  std::deque<Point> points_;
};

// One thread at a time may call it.
class Backlog {
 public:
  struct Sample {
    Time at{};
    std::uint64_t written_bytes = 0;  // To the logs, ever.
    std::uint64_t sealed_bytes = 0;   // Of those.
  };

  Backlog(Duration interval, std::uint64_t ceiling_bytes)
      : interval_(interval), ceiling_bytes_(static_cast<double>(ceiling_bytes)) {}

  // Comes before each commit, and says how long that waits. A long wait passes for a stall, so its
  // bound starts short, and rises with the growth.
  Duration Delay(const Sample& now);
  // In ceilings, as of that call.
  double growth() const { return growth_; }

 private:
  // What is known while the growth is over the ceiling.
  struct Watch {
    Sample older;  // The sealer's rate is measured from this, which the newer then replaces.
    Sample newer;
    Sample last;
    Time sealed_at{};
    Duration longest_gap{};  // Between two steps of sealing.
    Time due{};              // When what has been written will have had its time.
  };

  const Duration interval_;
  const double ceiling_bytes_;
  std::uint64_t shortest_bytes_ = UINT64_MAX;
  double growth_ = 0;
  std::optional<Watch> watch_;
};

}  // namespace tallyfold
