#include "base/time_slice.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <fstream>
#include <optional>
#include <string>

#include "tallyfold/runtime.h"

namespace tallyfold {
namespace {

// The calling thread's, if the kernel shows it.
std::optional<std::uint64_t> SliceNanoseconds() {
  std::ifstream facts("/proc/thread-self/sched");
  for (std::string line; std::getline(facts, line);) {
    if (line.starts_with("se.slice")) return std::stoull(line.substr(line.find(':') + 1));
  }
  return std::nullopt;
}

TEST(TimeSlice, AShortOneDoesNotPassToTheThreadsThatItsThreadStarts) {
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const std::optional<std::uint64_t> usual = SliceNanoseconds();
  std::optional<std::uint64_t> of_replica;
  std::optional<std::uint64_t> of_sealer;
  runtime->Spawn("replica", [&] {
    of_replica = SliceNanoseconds();
    runtime->Spawn("sealer", [&] { of_sealer = SliceNanoseconds(); });
  });
  if (of_replica == usual) GTEST_SKIP() << "this kernel gives no thread a slice of its own";
  EXPECT_LT(of_replica, usual);
  EXPECT_EQ(of_sealer, usual);
}

TEST(TimeSlice, KeepsTheNicenessAndThePolicyThatAnOperatorChose) {
  NewRealRuntime()->Spawn("test", [] {
    ASSERT_EQ(setpriority(PRIO_PROCESS, 0, 19), 0);
    SetTimeSlice(TimeSlice::kShort);
    EXPECT_EQ(getpriority(PRIO_PROCESS, 0), 19);

    const sched_param none{};
    ASSERT_EQ(sched_setscheduler(0, SCHED_BATCH, &none), 0);
    SetTimeSlice(TimeSlice::kUsual);
    EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
  });
}

}  // namespace
}  // namespace tallyfold
