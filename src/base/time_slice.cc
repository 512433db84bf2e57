#include "base/time_slice.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace tallyfold {
namespace {

using namespace std::string_view_literals;

constexpr std::uint64_t kShortSliceNanoseconds = 300'000;

constexpr std::array kBriefThreads = {"await-sync"sv, "bench-network"sv, "commit"sv,  "execute"sv,
                                      "links"sv,      "marker"sv,        "orderer"sv, "pin"sv,
                                      "replica"sv,    "vote-log"sv,      "writer"sv};

// The first version of the kernel's sched_attr, which glibc did not declare before 2.41.
struct Attributes {
  std::uint32_t size = sizeof(Attributes);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t slice_nanoseconds = 0;  // Zero asks for the usual.
  std::uint64_t deadline = 0;
  std::uint64_t period = 0;
};

}  // namespace

TimeSlice TimeSliceFor(std::string_view thread_name) {
  return std::ranges::count(kBriefThreads, thread_name) > 0 ? TimeSlice::kShort : TimeSlice::kUsual;
}

void SetTimeSlice(TimeSlice slice) {
  Attributes attributes;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0 ||
      attributes.policy != SCHED_OTHER) {
    return;
  }
  const bool wants_short = slice == TimeSlice::kShort;
  if (wants_short == (attributes.slice_nanoseconds == kShortSliceNanoseconds)) return;
  attributes.slice_nanoseconds = wants_short ? kShortSliceNanoseconds : 0;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace tallyfold
