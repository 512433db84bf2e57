#pragma once

// Which requests may go on arriving.
//
// Only the bytes on a request's connection can be seen, so those stand for its size. Requests on
// one connection count together, as much as the oldest of them has seen.
//
//   - The requests share a part of memory. When they outgrow it, the largest are refused, so a
//     small request is not held up by a large one, however slow that is.
//   - One of those that do not fit goes on outside the part, so every legal request can arrive. It
//     keeps that place until it is whole, or until it has stalled and another needs the place.
//   - When there are too many calls, the oldest are refused, so stalled ones keep nobody out.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tallyfold/runtime.h"
#include "tallyfold/status.h"

namespace tallyfold {

// A request that has begun, and is not yet whole.
struct Arrival {
  // Takes a reading of the bytes that its connection has brought since it was opened. `explained`
  // of them are known to belong to earlier requests.
  void Observe(std::uint64_t reading, std::uint64_t explained, Time now);

  std::string connection;
  bool has_company = false;            // Another request has used its connection meanwhile.
  std::optional<std::uint64_t> start;  // The reading at which it is taken to have begun.
  std::uint64_t bytes = 0;
  std::uint64_t bytes_at_progress = 0;
  Time progress;  // When it last showed that it had not stalled.
  bool outside_part = false;
  std::uint64_t least_resident_bytes = UINT64_MAX;  // Of the process, since it went outside.
  Status refusal;
};

struct ArrivalLimits {
  std::string_view work;  // A plural, such as "submissions".
  std::size_t calls = 0;
  std::uint64_t part_bytes = 0;
  std::uint64_t request_bytes = 0;  // Above every legal request.
};

// Sets `refusal` on those that must end, and `outside_part` on at most one of the others. The
// arrivals are oldest first, and none has been refused yet. `resident_bytes` measures the process.
void JudgeArrivals(std::vector<Arrival*> arrivals, const ArrivalLimits& limits, Time now,
                   const std::function<std::uint64_t()>& resident_bytes);

}  // namespace tallyfold
