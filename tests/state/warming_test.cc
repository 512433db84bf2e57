// A state that fits in memory is read into it after a start, and one that does not is left alone.

#include "disk/memory_disk.h"
#include "state/model_checks.h"
#include "state/state_driver.h"
#include "stores/paged/paged_state.h"
#include "support/expect.h"
#include "support/sim_runtime.h"

namespace tallyfold {
namespace {

constexpr std::size_t kAccounts = 170'000;
constexpr std::size_t kSamples = 200;

// The disk reads that some accounts cost, once a restarted state has been left idle.
std::uint64_t ReadsAfterAnIdleStart(std::uint64_t memory_bytes) {
  KeyValues genesis;
  for (std::size_t i = 0; i < kAccounts; ++i) genesis[fmt::format("a/{}", i)] = "00000000";
  std::uint64_t reads = 0;
  const std::unique_ptr<SimRuntime> runtime = SimRuntime::Create({});
  runtime->Run([&] {
    const std::unique_ptr<Disk> disk = NewMemoryDisk();
    ASSERT_OK(disk->CreateDirectory("/state"));
    StateDriver driver({.open = OpenPagedState,
                        .tuning = {.segment_bytes = 1 << 20},
                        .memory_bytes = memory_bytes},
                       *disk, *runtime, "/state");
    ASSERT_OK(driver.Load(genesis));
    ASSERT_OK(driver.Recover());
    runtime->Sleep(std::chrono::seconds(10));
    const std::uint64_t before = disk->counters().reads;
    for (std::size_t i = 0; i < kSamples; ++i) {
      const auto values = driver.state().Get(Version{0}, HashesOf({fmt::format("a/{}", i)}));
      ASSERT_OK(values);
      EXPECT_EQ(values->front(), "00000000");
    }
    reads = disk->counters().reads - before;
  });
  return reads;
}

TEST(Warming, AStateThatFitsIsReadAhead) { EXPECT_EQ(ReadsAfterAnIdleStart(256 << 20), 0); }

TEST(Warming, AStateThatDoesNotFitIsLeftToTheTraffic) {
  EXPECT_GT(ReadsAfterAnIdleStart(6 << 20), kSamples / 2);
}

}  // namespace
}  // namespace tallyfold
