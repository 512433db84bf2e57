#pragma once

// When every processor is busy, a thread that wakes waits out the slice of one that is running,
// which is about 3 ms. A commit passes through a dozen threads that each work for a moment and then
// wait for the disk or the network. With a shorter slice of their own, they go first. Their share
// of the processors stays the same, so nothing starves, and it takes no privilege.

#include <cstdint>
#include <string_view>

namespace tallyfold {

enum class TimeSlice : std::uint8_t { kUsual, kShort };

// For the threads that Runtime::Spawn starts.
TimeSlice TimeSliceFor(std::string_view thread_name);

// For the calling thread, which until then has its parent's. Linux before 6.12 ignores it, and a
// refusal costs only time. A thread under any but the normal policy is left alone.
void SetTimeSlice(TimeSlice slice);

}  // namespace tallyfold
