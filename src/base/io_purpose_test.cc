#include "base/io_purpose.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <latch>
#include <vector>

#include "base/worker_pool.h"
#include "support/fiber.h"

namespace tallyfold {
namespace {

TEST(IoPurposes, TheInnermostScopeCounts) {
  const IoBacklog backlog;
  const IoPurposeScope outer(IoPurpose::kSealing, &backlog);
  {
    const IoPurposeScope inner(IoPurpose::kMarker);
    EXPECT_EQ(CurrentIoPurpose(), IoPurpose::kMarker);
    EXPECT_EQ(CurrentIoBacklog(), nullptr);
  }
  EXPECT_EQ(CurrentIoBacklog(), &backlog);
  EXPECT_EQ(CurrentIoPurpose(), IoPurpose::kSealing);
}

TEST(IoPurposes, EveryWorkerOfALoopHasTheCallers) {
  constexpr std::size_t kWidth = 4;
  const auto runtime = NewRealRuntime();
  WorkerPool pool(*runtime, "test", kWidth);
  for (const IoPurpose purpose : {IoPurpose::kScrub, IoPurpose::kOther}) {
    const IoBacklog backlog;
    const IoPurposeScope scope(purpose, &backlog);
    std::vector<IoPurpose> seen(kWidth, IoPurpose::kLog);
    std::latch all_have_joined(kWidth);
    pool.ForEach(kWidth, [&](std::size_t index) {
      all_have_joined.arrive_and_wait();
      seen[index] = CurrentIoPurpose();
      EXPECT_EQ(CurrentIoBacklog(), &backlog);
    });
    EXPECT_EQ(std::ranges::count(seen, purpose), kWidth);
  }
}

TEST(IoPurposes, AFiberKeepsItsOwn) {
  std::vector<IoPurpose> seen;
  Fiber fiber;
  fiber.Assign([&] {
    seen.push_back(CurrentIoPurpose());
    const IoPurposeScope scope(IoPurpose::kSealing);
    fiber.Suspend();
    seen.push_back(CurrentIoPurpose());
  });
  const IoPurposeScope scope(IoPurpose::kLog);
  while (!fiber.idle()) {
    fiber.Resume();
    EXPECT_EQ(CurrentIoPurpose(), IoPurpose::kLog);
  }
  EXPECT_EQ(seen, (std::vector{IoPurpose::kOther, IoPurpose::kSealing}));
}

}  // namespace
}  // namespace tallyfold
